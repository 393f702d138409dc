//! The customer's machines: how fast each is, when it starts, and which files it holds. The engine
//! is told none of this.

use rand::{Rng, rngs::StdRng, seq::SliceRandom};
use std::time::Duration;

/// Three generations of machines, equally many of each.
const CLASSES: [f64; 3] = [1.0, 2.0, 4.0];
const NOISE: f64 = 0.15;

/// Workers of mixed speeds.
pub struct Fleet {
    /// Bytes a second, by worker.
    pub speeds: Vec<f64>,
    /// The order in which they start.
    pub order: Vec<usize>,
}

impl Fleet {
    /// Workers that start `stagger` apart and, never idle, have read `bytes` after `map_time`.
    pub fn new(
        workers: usize,
        stagger: Duration,
        bytes: u64,
        map_time: Duration,
        rng: &mut StdRng,
    ) -> Fleet {
        let relative = relative_speeds(workers, rng);
        let mut order: Vec<usize> = (0..workers).collect();
        order.shuffle(rng);
        let working_s = |place: u32| map_time.saturating_sub(stagger * place).as_secs_f64();
        let read: f64 =
            (0..).zip(&order).map(|(place, &worker)| relative[worker] * working_s(place)).sum();
        Fleet { speeds: relative.iter().map(|speed| speed * bytes as f64 / read).collect(), order }
    }
}

/// The speeds of so many workers, in proportion to each other. Their mean is about 1.
pub fn relative_speeds(workers: usize, rng: &mut StdRng) -> Vec<f64> {
    let mean = CLASSES.iter().sum::<f64>() / CLASSES.len() as f64;
    let speed = |class: &f64| class / mean * rng.random_range(1.0 - NOISE..1.0 + NOISE);
    CLASSES.iter().cycle().take(workers).map(speed).collect()
}

/// Chooses different workers for the `copies` of each file, so that each worker holds bytes in
/// proportion to its speed, or equally many if there is one copy. Who shares a file with whom is
/// random, and owes nothing to when they start.
pub fn holders(sizes: &[u64], speeds: &[f64], copies: usize, rng: &mut StdRng) -> Vec<Vec<usize>> {
    holders_apart(sizes, speeds, copies, |worker| worker, rng)
}

/// The same, with a file's copies in different failure domains while there are enough of those.
pub fn holders_apart(
    sizes: &[u64],
    speeds: &[f64],
    copies: usize,
    domain_of: impl Fn(usize) -> usize,
    rng: &mut StdRng,
) -> Vec<Vec<usize>> {
    let weights = if copies == 1 { &vec![1.0; speeds.len()] } else { speeds };
    let (mut holders, mut held) = (vec![Vec::new(); sizes.len()], vec![0.0; weights.len()]);
    let mut files: Vec<usize> = (0..sizes.len()).collect();
    for _ in 0..copies {
        files.shuffle(rng);
        if copies == 1 {
            // With no second holder to share the work, an uneven holding would decide the job's
            // time. Placing the small files last evens them out.
            files.sort_by_key(|&file| std::cmp::Reverse(sizes[file]));
        }
        for &file in &files {
            let size = sizes[file] as f64;
            let fullness = |worker: usize| (held[worker] + size / 2.0) / weights[worker];
            let is_near =
                |worker| holders[file].iter().any(|other| domain_of(*other) == domain_of(worker));
            let emptiest = (0..weights.len())
                .filter(|worker| !holders[file].contains(worker))
                .min_by(|&a, &b| {
                    is_near(a).cmp(&is_near(b)).then(fullness(a).total_cmp(&fullness(b)))
                })
                .expect("there are at least two workers");
            held[emptiest] += size;
            holders[file].push(emptiest);
        }
    }
    holders
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;
    use sluice_plan::{Mapper, map_time};

    #[test]
    fn speeds_give_the_map_time_and_holdings_follow_speeds() {
        let (rng, stagger) = (&mut StdRng::seed_from_u64(1), Duration::from_secs(1));
        let sizes: Vec<u64> = (0..2000).map(|_| rng.random_range(1000..2000)).collect();
        let bytes = sizes.iter().sum();
        let Fleet { speeds, order } = Fleet::new(40, stagger, bytes, Duration::from_secs(50), rng);
        let start_s = |worker| order.iter().position(|&it| it == worker).unwrap() as f64;
        let mappers: Vec<_> =
            (0..40).map(|it| Mapper { start_s: start_s(it), speed: speeds[it] }).collect();
        assert!((map_time(&mappers, bytes as f64) - 50.0).abs() < 1e-6);

        let holders = holders(&sizes, &speeds, 2, rng);
        assert!(holders.iter().all(|pair| pair.len() == 2 && pair[0] != pair[1]));
        for (worker, speed) in speeds.iter().enumerate() {
            let held: u64 =
                sizes.iter().zip(&holders).filter(|it| it.1.contains(&worker)).map(|it| it.0).sum();
            let due = 2.0 * bytes as f64 * speed / speeds.iter().sum::<f64>();
            assert!(
                (held as f64 - due).abs() < 2000.0,
                "worker {worker} holds {held} of its {due}"
            );
        }
    }
}
