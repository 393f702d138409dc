//! The times that no engine can beat on a given cluster.
//!
//! Nothing here assumes how the engine works. In particular it may finish some keys, and copy their
//! output, while others are still being mapped.

use sluice_plan::{Load, Mapper, Pool, Switch, balance, lower_bound, map_time};

/// Enough for `balance` to order the workers as the best shares would.
const SWEEPS: usize = 500;

/// An input file, and the workers whose disks hold it.
#[derive(Clone)]
pub struct HeldFile {
    /// Its size.
    pub bytes: u64,
    /// Their places among the mappers.
    pub holders: Vec<usize>,
}

/// Tm: the earliest end of the mapping, if each worker maps only what it holds.
///
/// This is a flow problem. A set of workers must by itself map the files that nobody outside it
/// holds, so every set gives a lower bound, and by the max-flow min-cut theorem the worst set gives
/// the exact time. That set consists of the workers that end last under the best shares. The
/// planner's `balance` only suggests the sets, so a mistake in it could lower the result but never
/// raise it.
pub fn local_map_time(mappers: &[Mapper], files: &[HeldFile]) -> f64 {
    let pool = |file: &HeldFile| Pool {
        bytes: file.bytes as f64,
        shares: file.holders.iter().map(|&holder| (holder, 0.0)).collect(),
    };
    let ends = balance(mappers, &mut files.iter().map(pool).collect::<Vec<_>>(), SWEEPS);
    let mut last_first: Vec<usize> = (0..mappers.len()).collect();
    last_first.sort_by(|&a, &b| ends[b].total_cmp(&ends[a]));
    let mut rank = vec![0; mappers.len()];
    (0..).zip(&last_first).for_each(|(place, &worker)| rank[worker] = place);

    // The bytes that become a set's own when the worker of each rank joins it.
    let mut added = vec![0; mappers.len()];
    for file in files {
        added[file.holders.iter().map(|&holder| rank[holder]).max().unwrap_or(0)] += file.bytes;
    }
    let (mut set, mut bytes, mut bound) = (Vec::new(), 0, 0.0_f64);
    for (worker, added) in last_first.into_iter().zip(added) {
        set.push(mappers[worker]);
        bytes += added;
        if added > 0 {
            bound = bound.max(map_time(&set, bytes as f64));
        }
    }
    bound
}

/// A lower bound if workers may also map each other's input, which then has to leave by its
/// holder's port and to share the switch with the rest of the `load`.
pub fn remote_map_time(mappers: &[Mapper], files: &[HeldFile], load: Load, switch: Switch) -> f64 {
    let with_port = |mapper: &Mapper| Mapper { speed: mapper.speed + switch.port_rate, ..*mapper };
    let by_ports = local_map_time(&mappers.iter().map(with_port).collect::<Vec<_>>(), files);

    // The switch counts as one more mapper, which holds every file.
    let busy_s = (load.shuffle_bytes + load.output_bytes) / switch.capacity();
    let with_switch = [mappers, &[Mapper { start_s: busy_s, speed: switch.capacity() }]].concat();
    let mut files = files.to_vec();
    files.iter_mut().for_each(|file| file.holders.push(mappers.len()));
    let by_switch = local_map_time(&with_switch, &files);
    by_ports.max(by_switch).max(map_time(mappers, load.input_bytes))
}

/// The earliest moment by which the `load` can have crossed the switch.
///
/// If all input yields alike, then the share that is unmapped at any moment has yet to send its
/// share of the map output and of the job's output. If not, as when some files are unsorted, an
/// engine may map first what yields most, and only the total is certain.
pub fn crossing_time(mappers: &[Mapper], load: Load, switch: Switch, yields_alike: bool) -> f64 {
    let bytes = load.shuffle_bytes + load.output_bytes;
    if !yields_alike {
        return bytes / switch.capacity();
    }
    lower_bound(mappers, Load { shuffle_bytes: bytes, output_bytes: 0.0, ..load }, switch)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::index};

    const AT_ONCE: Mapper = Mapper { start_s: 0.0, speed: 1.0 };

    #[test]
    fn the_local_map_time_is_that_of_the_worst_set_of_workers() {
        const WORKERS: usize = 8;
        for seed in 0..200 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mapper = |_| Mapper {
                start_s: rng.random_range(0.0..50.0),
                speed: rng.random_range(1.0..4.0),
            };
            let mappers: Vec<_> = (0..WORKERS).map(mapper).collect();
            let file = |number: usize| HeldFile {
                bytes: rng.random_range(1..100),
                holders: index::sample(rng, WORKERS, 2 + number % 2).into_vec(),
            };
            let files: Vec<_> = (0..12).map(file).collect();
            let time_of = |set: u32| {
                let has = |worker: &usize| set >> worker & 1 == 1;
                let own = files.iter().filter(|file| file.holders.iter().all(has));
                let bytes: u64 = own.map(|file| file.bytes).sum();
                let members: Vec<_> = (0..WORKERS).filter(has).map(|it| mappers[it]).collect();
                if bytes == 0 { 0.0 } else { map_time(&members, bytes as f64) }
            };
            let worst = (1..1 << WORKERS).map(time_of).fold(0.0, f64::max);
            let found = local_map_time(&mappers, &files);
            assert!((found - worst).abs() < 1e-6, "seed {seed}: {found} for {worst}");
        }
    }

    #[test]
    fn remote_reads_are_limited_by_the_port_the_switch_or_the_other_workers() {
        let files = [HeldFile { bytes: 120, holders: vec![0] }];
        let time = |shuffle_bytes, port_rate| {
            let load = Load { input_bytes: 120.0, shuffle_bytes, output_bytes: 0.0 };
            remote_map_time(&[AT_ONCE; 4], &files, load, Switch { slots: 2, port_rate })
        };
        assert_eq!(local_map_time(&[AT_ONCE; 4], &files), 120.0);
        assert_eq!([time(0.0, 1.0), time(90.0, 1.0), time(0.0, 100.0)], [60.0, 70.0, 30.0]);
    }

    #[test]
    fn output_may_cross_before_the_maps_end() {
        let load = Load { input_bytes: 100.0, shuffle_bytes: 10.0, output_bytes: 40.0 };
        let switch = Switch { slots: 1, port_rate: 1.0 };
        assert_eq!(crossing_time(&[AT_ONCE], load, switch, true), 100.0);
        assert_eq!(crossing_time(&[AT_ONCE], load, switch, false), 50.0);
    }
}
