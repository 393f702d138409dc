//! Which batches of a store are merged next.
//!
//! Batches of about one size form a *tier*, and are merged when there are [`MERGE_FAN_IN`] of them. So a
//! member is rewritten once for each tier, however many nights follow, and few batches are ever small. No
//! merged batch has more than [`MAX_MERGED_MEMBERS`], which bounds what the erasure of one member rewrites.

/// A batch has at most so many members, unless a large cluster makes it of small files. Erasing one rewrites her batch, and a change of leader costs the
/// batch that was being made. Reading a position opens one blob of each, so they should not be far smaller.
pub const MAX_BATCH_MEMBERS: usize = 1024;
/// Nobody waits for a merge, so it need not make a batch as large as a round of files may.
pub const MAX_MERGED_MEMBERS: usize = 512;
/// So many batches of about one size are merged. A member is then rewritten five times at most.
pub const MERGE_FAN_IN: usize = 4;

/// Whether a batch of so many members is ever merged with others.
pub fn is_small(members: usize) -> bool {
    members <= MAX_MERGED_MEMBERS / 2
}

/// The places of the batches to merge, given how many members each has.
pub fn next_merge(sizes: &[usize]) -> Option<Vec<usize>> {
    let mut small = Vec::from_iter((0..sizes.len()).filter(|batch| is_small(sizes[*batch])));
    small.sort_by_key(|batch| sizes[*batch]);
    let tier = |batch: &usize| sizes[*batch].max(1).ilog(MERGE_FAN_IN);
    small.chunk_by(|one, other| tier(one) == tier(other)).find_map(|batches| {
        let (mut chosen, mut members) = (Vec::new(), 0);
        for &batch in batches {
            if members + sizes[batch] <= MAX_MERGED_MEMBERS {
                members += sizes[batch];
                chosen.push(batch);
            }
        }
        (chosen.len() >= MERGE_FAN_IN || !is_small(members)).then_some(chosen)
    })
}

#[cfg(test)]
#[test]
fn years_of_nights_leave_few_small_batches_and_rewrite_each_member_a_few_times() {
    for nightly in [1, 3, 20, 100, 300, 500, 700] {
        let (mut sizes, mut rewritten) = (Vec::new(), 0);
        for night in 0..2000 {
            sizes.push(nightly + night % 3);
            while let Some(chosen) = next_merge(&sizes) {
                let merged: usize =
                    chosen.iter().map(|batch| std::mem::take(&mut sizes[*batch])).sum();
                assert!(merged <= MAX_MERGED_MEMBERS);
                sizes.retain(|members| *members > 0);
                sizes.push(merged);
                rewritten += merged;
            }
            assert!(sizes.iter().filter(|members| is_small(**members)).count() <= 14);
        }
        assert!(rewritten <= 5 * sizes.iter().sum::<usize>(), "{nightly}: {rewritten}");
    }
}
