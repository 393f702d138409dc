//! Recognizes files that are compressed, archived or encrypted, so that they are neither read as text
//! nor taken to hold no input.

use flate2::read::ZlibDecoder;
use sluice_protocol::has_extension;
use std::io::{self, Read};

/// How such files begin. A `?` stands for any byte.
const BEGINNINGS: [(&str, &[u8]); 26] = [
    ("gzip or BAM", b"\x1f\x8b\x08"),
    ("CRAM", b"CRAM\x02"),
    ("CRAM", b"CRAM\x03"),
    ("zstd", b"\x28\xb5\x2f\xfd"),
    ("zstd", b"?\x2a\x4d\x18"),
    ("xz", b"\xfd7zXZ\0"),
    ("bzip2", b"BZh?1AY&SY"),
    ("bzip2", b"BZh?\x17rE8P\x90"),
    ("LZ4", b"\x04\x22\x4d\x18"),
    ("LZ4", b"\x02\x21\x4c\x18"),
    ("ZIP", b"PK\x03\x04"),
    ("Parquet", b"PAR1\x15"),
    ("LZMA", b"\x5d\0???\xff\xff\xff\xff\xff\xff\xff\xff"),
    ("LZMA", b"\x5d\0\0???????\0\0\0"),
    ("lzip", b"LZIP\x01"),
    ("lzop", b"\x89LZO\0"),
    ("compress", b"\x1f\x9d"),
    ("Snappy", b"\xff\x06\0\0sNaPpY"),
    ("Snappy", b"\x82SNAPPY\0"),
    ("7-Zip", b"7z\xbc\xaf\x27\x1c"),
    ("RAR", b"Rar!\x1a\x07"),
    ("a SequenceFile", b"SEQ\x06"),
    ("Avro", b"Obj\x01"),
    ("SRA", b"NCBI.sra\x88"),
    ("Crypt4GH", b"crypt4gh\x01"),
    ("age", b"age-encryption.org/v1\n"),
];
/// Where an archive of `tar` says that it is one.
const TAR_MARK_AT: usize = 257;
/// How their names end. Some of these formats have no beginning by which to know them.
const EXTENSIONS: [&str; 38] = [
    "7z",
    "aes",
    "age",
    "bgz",
    "br",
    "bz2",
    "c4gh",
    "cip",
    "deflate",
    "dsrc",
    "enc",
    "fqz",
    "genozip",
    "gpg",
    "gz",
    "lz",
    "lz4",
    "lzma",
    "lzo",
    "lzo_deflate",
    "ora",
    "orc",
    "pgp",
    "rar",
    "snappy",
    "spring",
    "sra",
    "sz",
    "tar",
    "tbz2",
    "tgz",
    "txz",
    "xz",
    "z",
    "zip",
    "zst",
    "zstd",
    "zz",
];
/// So much of a file's start is judged.
const JUDGED_BYTES: usize = 4096;
/// Other bytes than zlib's do not inflate to so many.
const INFLATED_BYTES: u64 = 1024;

/// How a file is packed, if it is, given its name and its first bytes.
pub(crate) fn packing(name: &str, head: &[u8]) -> Option<&'static str> {
    let head = &head[..head.len().min(JUDGED_BYTES)];
    let begins_with = |magic: &[u8]| {
        head.len() >= magic.len()
            && magic.iter().zip(head).all(|(wanted, byte)| wanted == byte || *wanted == b'?')
    };
    let mark = head.get(TAR_MARK_AT..).unwrap_or_default();
    match BEGINNINGS.iter().find(|(_, magic)| begins_with(magic)) {
        Some((format, _)) => Some(format),
        None if mark.starts_with(b"ustar\0") || mark.starts_with(b"ustar  \0") => Some("tar"),
        None if is_plain_text(head) => None,
        None if is_zlib(head) => Some("zlib"),
        None => has_extension(name, &EXTENSIONS).then_some("compressed"),
    }
}

/// A name without the endings that packing has added to it.
pub(crate) fn unpacked_name(mut name: &str) -> &str {
    while let Some((stem, _)) = name.rsplit_once('.').filter(|_| has_extension(name, &EXTENSIONS)) {
        name = stem;
    }
    name
}

/// Whether a program may have printed it to a terminal, with colours and in any encoding that extends ASCII.
pub(crate) fn is_printed(head: &[u8]) -> bool {
    const ESCAPE: u8 = 0x1b;
    head.iter()
        .all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace() || *byte == ESCAPE)
}

/// Its last letter may be cut off.
fn is_plain_text(head: &[u8]) -> bool {
    let is_control = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
    !head.iter().any(is_control)
        && !str::from_utf8(head).is_err_and(|error| error.error_len().is_some())
}

/// Text can begin with the two bytes that zlib does, so it is tried.
fn is_zlib(head: &[u8]) -> bool {
    io::copy(&mut ZlibDecoder::new(head).take(INFLATED_BYTES), &mut io::sink()).is_ok()
}

#[test]
fn text_is_not_packed_whatever_its_encoding_or_its_name() {
    for text in [
        &b"x^2 + y^2"[..],
        b"x\x01a\0",
        b"x^\xe9t\xe9",
        b"]\0a\0b\0c\0d\0e\0f\0",
        b"\xff",
        b"x\x9c",
        b"",
    ] {
        assert_eq!(packing("text", text), None, "{text:?}");
    }
    assert_eq!(packing("example.com.br", "olá".as_bytes()), None);
    assert_eq!(packing("text.br", b"\x1b\x03\0\xf8"), Some("compressed"));
}
