//! Divides input among mappers when each file must be mapped whole by one of its holders.
//!
//! This is restricted assignment on machines of different speeds, which is NP-hard, so the method is
//! local search. It starts from the assignment that it is given, so that replanning changes little.
//! A file moves if its mapper would otherwise end later than all that the move affects. Files are
//! large beside a mapper's share, so the receiver may have to pass one of its own files on.

use crate::Mapper;

/// A move must gain this part of its mapper's time, so that noise in the speeds moves nothing.
const MIN_GAIN: f64 = 0.005;
const MAX_SWEEPS: usize = 4;
/// A receiver considers passing on at most so many of its files. With more, they are small enough for
/// single moves to level the mappers.
const MAX_PASSED_ON: usize = 16;

/// A file that any one of a few mappers could map.
#[derive(Clone, Debug, PartialEq)]
pub struct WholeFile {
    /// Its size.
    pub bytes: f64,
    /// Its holders, by their index among the mappers.
    pub holders: Vec<usize>,
    /// The one that is to map it.
    pub mapper: usize,
}

/// Chooses each file's mapper so that the last would end soon, and returns when each would end.
///
/// A mapper that starts at infinity keeps only the files that have no other holder.
pub fn assign_whole_files(mappers: &[Mapper], files: &mut [WholeFile]) -> Vec<f64> {
    let mut ends = Vec::from_iter(mappers.iter().map(|mapper| mapper.start_s));
    let mut held = vec![Vec::new(); mappers.len()];
    let time = |file: &WholeFile, mapper: usize| file.bytes / mappers[mapper].speed;
    for (index, file) in files.iter().enumerate() {
        ends[file.mapper] += time(file, file.mapper);
        if file.holders.len() > 1 {
            file.holders.iter().for_each(|holder| held[*holder].push(index));
        }
    }
    for _ in 0..MAX_SWEEPS {
        let mut has_moved = false;
        for index in 0..files.len() {
            let (file, from) = (&files[index], files[index].mapper);
            let (mut best_s, mut best) = (ends[from] * (1.0 - MIN_GAIN), [None; 2]);
            let left_s = ends[from] - time(file, from);
            for &to in file.holders.iter().filter(|to| **to != from) {
                let to_s = ends[to] + time(file, to);
                if to_s < best_s {
                    (best_s, best) = (to_s, [Some((index, to)), None]);
                    continue;
                }
                let own = held[to].iter().filter(|other| files[**other].mapper == to);
                for &other in own.take(MAX_PASSED_ON) {
                    for &next in files[other].holders.iter().filter(|next| **next != to) {
                        let next_s = if next == from { left_s } else { ends[next] };
                        let next_s = next_s + time(&files[other], next);
                        let last_s = next_s.max(to_s - time(&files[other], to));
                        if last_s < best_s {
                            (best_s, best) = (last_s, [Some((index, to)), Some((other, next))]);
                        }
                    }
                }
            }
            for (index, to) in best.into_iter().flatten() {
                let file = &mut files[index];
                ends[file.mapper] -= time(file, file.mapper);
                ends[to] += time(file, to);
                (file.mapper, has_moved) = (to, true);
            }
        }
        if !has_moved {
            break;
        }
    }
    ends
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(bytes: f64, holders: &[usize]) -> WholeFile {
        WholeFile { bytes, holders: holders.into(), mapper: holders[0] }
    }

    fn mappers<const N: usize>(starts: [f64; N]) -> [Mapper; N] {
        starts.map(|start_s| Mapper { start_s, speed: 1.0 })
    }

    #[test]
    fn a_receiver_passes_a_file_on_to_make_room() {
        let mut files = [file(4.0, &[0]), file(4.0, &[0, 1]), file(4.0, &[1, 2])];
        assert_eq!(assign_whole_files(&mappers([0.0; 3]), &mut files), [4.0; 3]);
    }

    #[test]
    fn two_mappers_swap_files_of_different_sizes() {
        let mut files = [file(5.0, &[0, 1]), file(3.0, &[1, 0])];
        assert_eq!(assign_whole_files(&mappers([2.0, 0.0]), &mut files), [5.0; 2]);
    }

    #[test]
    fn a_mapper_that_never_starts_keeps_only_what_no_other_has() {
        let mut files = [file(4.0, &[0, 1]), file(4.0, &[0]), file(4.0, &[1, 0])];
        assign_whole_files(&mappers([f64::INFINITY, 0.0]), &mut files);
        assert_eq!(files.map(|file| file.mapper), [1, 0, 1]);
    }
}
