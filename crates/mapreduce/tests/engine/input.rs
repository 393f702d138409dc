//! Splits tile a file's lines, and read little outside themselves.

use proptest::collection::vec;
use proptest::prelude::*;
use sluice_mapreduce::*;
use std::ops::Range;
use std::sync::Mutex;

/// Gives at most `most` bytes at a time, and remembers what it was asked for.
struct Watched {
    text: Vec<u8>,
    most: usize,
    asked: Mutex<Vec<Range<u64>>>,
}

impl ReadAt for Watched {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        self.asked.lock().unwrap().push(offset..offset + buffer.len() as u64);
        let most = self.most.min(buffer.len());
        self.text.read_at(offset, &mut buffer[..most])
    }
}

fn lines(file: &Watched, range: Range<u64>) -> Vec<Vec<u8>> {
    let workspace = &Workspace::new("unused".into(), 0);
    let whole = InputSplit::whole("text", file, file.text.len() as u64, workspace);
    let split = InputSplit { range, ..whole };
    let mut lines = Lines::new(&split);
    std::iter::from_fn(|| lines.next_line().unwrap().map(Vec::from)).collect()
}

proptest! {
    #[test]
    fn every_line_belongs_to_one_split(
        text in vec(prop::sample::select(b"ab\n".to_vec()), 0..60),
        split_bytes in 1..20u64,
        most in 1..10usize,
    ) {
        let expected: Vec<_> =
            text.split_inclusive(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end).collect();
        let (file, end) =
            (Watched { text: text.clone(), most, asked: Mutex::default() }, text.len() as u64);
        let ranges =
            (0..end).step_by(split_bytes as usize).map(|start| start..end.min(start + split_bytes));
        prop_assert_eq!(ranges.flat_map(|range| lines(&file, range)).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn a_split_reads_nothing_before_itself_and_little_after() {
    for (line_bytes, max_beyond) in [(100, 4096), (5_000_000, 0)] {
        let text = (1..=3_000_000)
            .map(|place| if place % line_bytes == 0 { b'\n' } else { b'x' })
            .collect();
        let file = Watched { text, most: usize::MAX, asked: Mutex::default() };
        lines(&file, 1_000_050..2_000_050);
        let asked = file.asked.into_inner().unwrap();
        assert_eq!(
            (asked[0].start, asked[asked.len() - 1].end),
            (1_000_050, 2_000_050 + max_beyond)
        );
        assert!(asked.len() <= 5);
    }
}
