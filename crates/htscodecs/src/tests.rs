use super::framing::{NO_SIZE, PACKED, STORED, STRIPED};
use super::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// The reads whose qualities `fqz_compress` is given.
#[repr(C)]
struct FqzSlice {
    count: c_int,
    lengths: *mut u32,
    flags: *mut u32,
}

unsafe extern "C" {
    fn arith_compress(input: *mut u8, bytes: c_uint, size: *mut c_uint, flags: c_int) -> *mut u8;
    fn fqz_compress(
        version: c_int,
        reads: *mut FqzSlice,
        input: *mut u8,
        bytes: usize,
        size: *mut usize,
        strategy: c_int,
        parameters: *mut u8,
    ) -> *mut u8;
    fn tok3_encode_names(
        input: *mut u8,
        bytes: c_int,
        level: c_int,
        is_arithmetic: c_int,
        size: *mut c_uint,
        taken: *mut c_int,
    ) -> *mut u8;
    fn rans_set_cpu(instruction_sets: c_int);
}

fn encode(codec: Codec, flags: u8, content: &[u8]) -> Vec<u8> {
    let (mut content, mut stream) = (content.to_vec(), Vec::new());
    let (input, bytes, flags) = (content.as_mut_ptr(), content.len(), c_int::from(flags));
    let mut lengths = Vec::from_iter(content.chunks(100).map(|read| read.len() as u32));
    let mut read_flags = Vec::from_iter((0..lengths.len() as u32).map(|read| read % 2 * 16));
    let mut reads = FqzSlice {
        count: lengths.len() as c_int,
        lengths: lengths.as_mut_ptr(),
        flags: read_flags.as_mut_ptr(),
    };
    let (mut size, mut fqz_size) = (0, 0);
    // SAFETY: each pointer is to as many values as its count says, and the result is from `malloc`.
    unsafe {
        let result = match codec {
            Codec::Rans4x8 | Codec::RansNx16 => {
                return encode_rans(codec, flags as u8, &content).unwrap();
            }
            Codec::Arithmetic => arith_compress(input, bytes as c_uint, &mut size, flags),
            Codec::Names => {
                tok3_encode_names(input, bytes as c_int, flags, flags / 8, &mut size, null_mut())
            }
            Codec::Fqzcomp => {
                fqz_compress(3, &mut reads, input, bytes, &mut fqz_size, flags, null_mut())
            }
        };
        take(result, size as usize + fqz_size, &mut stream).unwrap();
    }
    stream
}

fn decode(codec: Codec, stream: &[u8], size: usize) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    Decoder::default().decode(codec, stream, size, &mut out).map(|()| out)
}

/// Streams of every codec with every transform, each with its content.
fn streams() -> Vec<(Codec, Vec<u8>, Vec<u8>)> {
    let rng = &mut StdRng::seed_from_u64(1);
    let transforms = [0, 0x04, STRIPED, STORED, 0x40, 0x44, PACKED, 0x84, 0xc0];
    let flagged = transforms.into_iter().flat_map(|flags| [flags, flags + 1]);
    let ways = (flagged.flat_map(|flags| [(Codec::RansNx16, flags), (Codec::Arithmetic, flags)]))
        .chain([0, 1].map(|order| (Codec::Rans4x8, order)))
        .chain([0, 1, 2, 3].map(|strategy| (Codec::Fqzcomp, strategy)));
    let mut streams = Vec::new();
    for (codec, flags) in ways {
        for (size, symbols) in [(37, 3), (1500, 2), (3001, 12), (6000, 60)] {
            let runs = std::iter::repeat_with(|| {
                vec![rng.random_range(0..symbols); rng.random_range(1..6)]
            });
            let content = Vec::from_iter(runs.flatten().take(size));
            streams.push((codec, encode(codec, flags, &content), content));
        }
    }
    for (level, count, style) in
        [1, 3, 9].into_iter().flat_map(|level| (0..15).map(move |it| (level, it / 5, it % 5)))
    {
        let content = names(rng, [1, 7, 300][count], style);
        streams.push((Codec::Names, encode(Codec::Names, level, &content), content));
    }
    streams
}

/// Names as sequencers and archives give them, or in the last style any. Some come twice, as mates' do.
fn names(rng: &mut StdRng, count: usize, style: usize) -> Vec<u8> {
    let mut names = Vec::<String>::new();
    for number in 0..count {
        let [x, y] = [0; 2].map(|_| rng.random_range(0..3000));
        let any = (0..=x % 30).map(|_| char::from(*b"00019aZ:/".choose(rng).unwrap()));
        let new = [
            format!("A00132:58:HFL2TDSXX:4:{}:{x}:{y}\0", 1101 + number / 50),
            format!("SRR0621.{}\0", 90 + 3 * number),
            format!("V3000L1C{:03}R{:09}/{}\0", number / 9, 7 * number, x % 2),
            format!("{}\0", x % 10),
            String::from_iter(any.chain(['\0'])),
        ];
        let earlier = names.choose(rng).filter(|_| y % 3 == 0);
        names.push(earlier.unwrap_or(&new[style]).clone());
    }
    names.concat().into()
}

/// `FUZZ_CASES` sets how many mutants there are. `fuzz/htscodecs.sh` runs this under
/// AddressSanitizer.
#[test]
fn mutants_are_refused_or_decoded_and_do_not_affect_later_streams() {
    let cases = std::env::var("FUZZ_CASES").map_or(20_000, |cases| cases.parse().unwrap());
    let (streams, mut refused) = (streams(), 0);
    // Each vector decoder that the processor has, and the portable one.
    for (round, instruction_sets) in [0, 0x100, 0x200, 0xffff].into_iter().enumerate() {
        // SAFETY: it sets a number that the other tests only read.
        unsafe { rans_set_cpu(instruction_sets) };
        for seed in (round as u64..cases).step_by(4) {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (codec, stream, content) = streams.choose(rng).unwrap();
            // Setting up the model of qualities takes many milliseconds.
            if *codec == Codec::Fqzcomp && rng.random_bool(0.95) {
                continue;
            }
            let mut mutant = stream.clone();
            for _ in 0..rng.random_range(1..4) {
                // Most of the structure is at the start.
                let at = (rng.random::<f64>().powi(4) * mutant.len() as f64) as usize;
                match rng.random_range(0..8) {
                    0 => mutant.truncate(at + 1),
                    1 => mutant.insert(at, rng.random()),
                    2 | 3 => mutant[at] = *[0, 1, 0x7f, 0x80, 0xff].choose(rng).unwrap(),
                    4 => mutant[at] = rng.random(),
                    _ => mutant[at] ^= 1 << rng.random_range(0..8),
                }
            }
            match decode(*codec, &mutant, content.len()) {
                Some(decoded) => assert_eq!(decoded.len(), content.len()),
                None => refused += 1,
            }
        }
        for (codec, stream, content) in &streams {
            assert_eq!(decode(*codec, stream, content.len()).as_ref(), Some(content));
        }
    }
    assert!(0 < refused && refused < cases);
}

/// samtools 1.16 writes such streams.
#[test]
fn a_stream_marked_as_packed_with_too_many_symbols_is_taken_as_it_is() {
    let stream = [PACKED | STORED, 3, 0, 3, 7, 8, 9];
    assert_eq!(decode(Codec::RansNx16, &stream, 3), Some(vec![7, 8, 9]));
}

#[test]
fn a_stream_must_have_the_size_of_its_block() {
    assert_eq!(decode(Codec::RansNx16, &[STORED, 3, 7, 8, 9], 3), Some(vec![7, 8, 9]));
    assert_eq!(decode(Codec::RansNx16, &[STORED, 4, 7, 8, 9, 10], 3), None);
    assert_eq!(decode(Codec::RansNx16, &[STORED, 2, 7, 8], 3), None);
}

/// htscodecs would recurse once for each level, and overflow the stack.
#[test]
fn stripes_may_not_nest() {
    let mut stream = vec![STORED | NO_SIZE, 7];
    for _ in 0..5000 {
        let length = [14, 7, 0].map(|at| (stream.len() >> at) as u8 & 0x7f | u8::from(at > 0) << 7);
        stream = [&[STRIPED, 1, 1], &length[..], &stream].concat();
    }
    assert_eq!(decode(Codec::RansNx16, &stream, 1), None);
}
