//! Divides a task's partitions into pieces for the worker's threads.
//!
//! A worker gets one flush or stage map at a time, however many threads it has. Both treat each partition
//! apart from the others, so any thread can take a few.

/// A smaller piece takes a few milliseconds, and would spend too much of that on its call and file.
const MIN_PIECE_BYTES: u64 = 256 << 10;
/// Sizes only roughly tell the work. With a few pieces for each, threads end at about one time.
const PIECES_PER_THREAD: u64 = 3;

/// Cuts `inputs` into runs of neighbours with about equal bytes. There is always at least one.
pub fn divide<T>(inputs: Vec<T>, bytes: impl Fn(&T) -> u64, threads: usize) -> Vec<Vec<T>> {
    if threads == 1 {
        return vec![inputs];
    }
    let total_bytes: u64 = inputs.iter().map(&bytes).sum();
    let piece_bytes = (total_bytes / (threads as u64 * PIECES_PER_THREAD)).max(MIN_PIECE_BYTES);
    let (mut pieces, mut piece, mut filled_bytes) = (Vec::new(), Vec::new(), 0);
    for input in inputs {
        // An input goes where most of it fits.
        if !piece.is_empty() && filled_bytes + bytes(&input) / 2 > piece_bytes {
            pieces.push(std::mem::take(&mut piece));
            filled_bytes = 0;
        }
        filled_bytes += bytes(&input);
        piece.push(input);
    }
    pieces.push(piece);
    pieces
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lengths(megabytes: &[u64], threads: usize) -> Vec<usize> {
        let pieces = divide(megabytes.to_vec(), |it| it << 20, threads);
        assert_eq!(pieces.concat(), megabytes);
        pieces.iter().map(Vec::len).collect()
    }

    #[test]
    fn pieces_are_even_unless_there_is_one_thread_or_little_work() {
        assert_eq!(lengths(&[1; 12], 2), [2; 6]);
        assert_eq!(lengths(&[1, 1, 20, 1, 1], 2), [2, 1, 2]);
        assert_eq!(lengths(&[1; 12], 1), [12]);
        assert_eq!(lengths(&[0; 12], 8), [12]);
        assert_eq!(lengths(&[], 8), [0]);
    }
}
