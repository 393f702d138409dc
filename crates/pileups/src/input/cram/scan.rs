//! Decodes every record of a file without a reference. Their bases are made up, and all else is true.

use super::batch::parse_body;
use super::codecs::Decompressor;
use super::encoding::Streams;
use super::records::{RecordDecoder, any_bases};
use super::slices::PlacedSlice;
use super::{container_at, corrupt, header_text};
use crate::count::GroupTag;
use crate::input::Visit;
use crate::input::header::Header;
use crate::input::split_reader::SplitReader;
use sluice_mapreduce::Result;

pub fn scan(mut file: SplitReader<'_>, visit: Visit<'_>) -> Result<()> {
    let ((text, mut offset), max_bytes) = (header_text(&mut file)?, file.max_record_bytes());
    let (header, mut body) = (Header::new(None, &file, &text, None, offset)?, Vec::new());
    while offset < file.split.file_bytes {
        let container = container_at(&mut file, offset)?;
        if !container.slices.is_empty() {
            body.resize(container.body_bytes, 0);
            file.read_into(offset + container.header_bytes as u64, &mut body)?;
            let (compression, slices) = &parse_body(&container, &body, false, max_bytes)
                .ok_or_else(|| corrupt(&file, offset))?;
            for (number, slice) in slices.iter().enumerate() {
                let placed = PlacedSlice {
                    slice,
                    compression,
                    offset,
                    hash: 0,
                    number,
                    last: None,
                    digest: None,
                };
                let bytes = placed.needed_blocks().map(|block| block.raw_bytes).sum();
                file.admit(format_args!("container at byte {offset}"), bytes)?;
                scan_slice(&header, &placed, max_bytes, visit)
                    .ok_or_else(|| corrupt(&file, offset))?;
            }
        }
        offset += container.bytes() as u64;
    }
    Ok(())
}

fn scan_slice(
    header: &Header,
    placed: &PlacedSlice<'_>,
    max_bytes: usize,
    visit: Visit<'_>,
) -> Option<()> {
    let (mut decompressor, mut contents) = (Decompressor::default(), Vec::new());
    for block in placed.needed_blocks() {
        let mut content = Vec::new();
        decompressor.decompress(block, &mut content)?;
        contents.push(content);
    }
    let PlacedSlice { slice, compression, .. } = *placed;
    let external = |id| Some(&contents[placed.external(id)?][..]);
    let streams = Streams::new(compression, &contents[0], external, max_bytes);
    let groups = Vec::from_iter(header.read_groups.iter().map(|group| GroupTag::Id(&group.id)));
    let mut records =
        RecordDecoder::new(compression, (header, &groups), (streams, None), &slice.span);
    for _ in 0..slice.span.records {
        visit(header, &records.next(&mut any_bases)?.read);
    }
    Some(())
}
