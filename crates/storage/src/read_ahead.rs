//! Reads an object by many requests at once. One alone waits for tens of milliseconds, and then gets under 100 MB/s.

use crate::Object;
use sluice_mapreduce::Result;
use std::collections::VecDeque;
use std::ops::Range;
use std::thread::JoinHandle;

/// The first pieces of a range are small, so that its reader soon has something. They grow to the second size.
const PIECE_BYTES: [u64; 2] = [512 << 10, 2 << 20];
const PIECES_AHEAD: usize = 12;

/// The thread that fetches one piece.
type Request = JoinHandle<Result<Vec<u8>>>;

/// A range that will be read in order, and whose next pieces are on their way.
///
/// It only saves time. Whatever it lacks, also because a request has failed, its reader must fetch in the usual way.
pub struct ReadAhead {
    object: Object,
    etag: Option<String>,
    /// What has yet to be asked for.
    rest: Range<u64>,
    asked_bytes: u64,
    coming: VecDeque<(Range<u64>, Request)>,
    /// The last two pieces that have come, each after its start. A reader may look back a little.
    held: VecDeque<(u64, Vec<u8>)>,
}

impl ReadAhead {
    /// Begins to fetch the range.
    pub fn new(object: Object, etag: Option<String>, range: Range<u64>) -> ReadAhead {
        let (coming, held) = Default::default();
        let mut ahead = ReadAhead { object, etag, rest: range, asked_bytes: 0, coming, held };
        ahead.ask();
        ahead
    }

    fn ask(&mut self) {
        while self.coming.len() < PIECES_AHEAD && !self.rest.is_empty() {
            let bytes = (self.asked_bytes / 4).clamp(PIECE_BYTES[0], PIECE_BYTES[1]);
            let piece = self.rest.start..self.rest.end.min(self.rest.start + bytes);
            let (object, etag, range) = (self.object.clone(), self.etag.clone(), piece.clone());
            let Ok(thread) =
                std::thread::Builder::new().spawn(move || object.read(Some(range), etag))
            else {
                return;
            };
            self.asked_bytes += piece.end - piece.start;
            self.rest.start = piece.end;
            self.coming.push_back((piece, thread));
        }
    }

    /// Some bytes from this offset on, if they are held or on their way.
    pub fn at(&mut self, offset: u64) -> Option<&[u8]> {
        if let Some(place) = self.coming.iter().position(|(piece, _)| piece.contains(&offset)) {
            let (piece, thread) = self.coming.drain(..=place).next_back()?;
            let content = thread.join().ok().and_then(Result::ok);
            let Some(content) =
                content.filter(|content| content.len() as u64 == piece.end - piece.start)
            else {
                self.rest.start = self.rest.end;
                self.coming.clear();
                return None;
            };
            self.held.drain(..self.held.len().saturating_sub(1));
            self.held.push_back((piece.start, content));
            self.ask();
        }
        self.held.iter().find_map(|(start, content)| {
            content
                .get(usize::try_from(offset.checked_sub(*start)?).ok()?..)
                .filter(|rest| !rest.is_empty())
        })
    }
}
