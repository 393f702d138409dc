//! Work on several items at once. These threads may wait for storage, so they are not rayon's.

use sluice_mapreduce::Result;
use std::sync::{Mutex, OnceLock};

/// How many requests to S3 are under way at once.
pub const REQUESTS_AT_ONCE: usize = 64;

/// Begins the items in order, and returns their results in order. It stops at the first failure.
pub fn side_by_side<I: Send, O: Send>(
    threads: usize,
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<O> + Sync,
) -> Result<Vec<O>> {
    let items = Vec::from_iter(items);
    let threads = threads.min(items.len());
    if threads <= 1 {
        return items.into_iter().map(work).collect();
    }
    let queue = Mutex::new(items.into_iter().enumerate());
    let results = Mutex::new(Vec::new());
    let failure = OnceLock::new();
    let next = || queue.lock().expect("taking an item does not panic").next();
    let work_through = || {
        while let (None, Some((place, item))) = (failure.get(), next()) {
            match work(item) {
                Ok(result) => results.lock().expect("a push does not panic").push((place, result)),
                Err(error) => _ = failure.set(error),
            }
        }
    };
    std::thread::scope(|scope| {
        // This thread does the work of any that cannot be started.
        (1..threads)
            .for_each(|_| _ = std::thread::Builder::new().spawn_scoped(scope, work_through));
        work_through();
    });
    if let Some(failure) = failure.into_inner() {
        return Err(failure);
    }
    let mut results = results.into_inner().expect("a push does not panic");
    results.sort_unstable_by_key(|(place, _)| *place);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
