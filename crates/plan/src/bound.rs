//! The time that no schedule can beat.

use crate::{Load, Mapper, Switch};

/// When the input is all mapped, if every mapper works from its start and none is ever short of
/// input. Infinite without mappers.
pub fn map_time(mappers: &[Mapper], input_bytes: f64) -> f64 {
    water_level(by_start(mappers), input_bytes)
}

fn by_start(mappers: &[Mapper]) -> Vec<Mapper> {
    let mut mappers = mappers.to_vec();
    mappers.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
    mappers
}

/// [`map_time`] for mappers that are in order of their starts: the level of water-filling.
pub(crate) fn water_level(by_start: impl IntoIterator<Item = Mapper>, bytes: f64) -> f64 {
    let (mut time, mut speed) = (f64::INFINITY, 0.0);
    for mapper in by_start {
        if mapper.start_s >= time {
            break;
        }
        // The newcomer takes over some of what the others would have mapped after its start.
        let left = if speed == 0.0 { bytes } else { (time - mapper.start_s) * speed };
        speed += mapper.speed;
        time = mapper.start_s + left / speed;
    }
    time
}

/// The least time for files that cannot be split, on so many threads of which none is faster than
/// `thread_speed`.
///
/// Of the `k * threads + 1` largest files, some thread has to map `k + 1`.
pub fn unsplittable_time(file_bytes: &[f64], threads: usize, thread_speed: f64) -> f64 {
    let mut largest_first = file_bytes.to_vec();
    largest_first.sort_by(|a, b| b.total_cmp(a));
    let last_places = (0..largest_first.len()).step_by(threads.max(1)).enumerate();
    let on_one_thread = last_places.map(|(k, last)| largest_first[last - k..=last].iter().sum());
    on_one_thread.fold(0.0, f64::max) / thread_speed
}

/// The earliest possible commit.
///
/// At any moment until the maps end, the output of all that is still unmapped has yet to cross the
/// switch, and so has the second copy of the job's output, since no key is final before the last
/// split is mapped. The bound is the latest such moment plus crossing time.
pub fn lower_bound(mappers: &[Mapper], load: Load, switch: Switch) -> f64 {
    let end = map_time(mappers, load.input_bytes);
    let finish = |time: f64, mapped: f64| {
        time + ((load.shuffle_bytes - load.selectivity() * mapped).max(0.0) + load.output_bytes)
            / switch.capacity()
    };
    // Between two starts the mapping is steady, so the maximum lies at a start or where the maps
    // end.
    let (mut bound, mut time, mut mapped, mut speed) =
        (finish(end, load.input_bytes), 0.0, 0.0, 0.0);
    for mapper in by_start(mappers).into_iter().take_while(|mapper| mapper.start_s < end) {
        mapped += speed * (mapper.start_s - time);
        (time, speed) = (mapper.start_s, speed + mapper.speed);
        bound = bound.max(finish(time, mapped));
    }
    bound
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use proptest::prelude::*;

    pub fn mappers() -> impl Strategy<Value = Vec<Mapper>> {
        let mapper = (0.0..100.0, 0.1..10.0).prop_map(|(start_s, speed)| Mapper { start_s, speed });
        prop::collection::vec(mapper, 1..30)
    }

    #[test]
    fn a_narrow_switch_or_slow_maps_set_the_bound() {
        let mappers = [Mapper { start_s: 0.0, speed: 1.0 }, Mapper { start_s: 10.0, speed: 9.0 }];
        let load = Load { input_bytes: 110.0, shuffle_bytes: 110.0, output_bytes: 10.0 };
        assert_eq!(map_time(&mappers, 110.0), 20.0);
        assert_eq!(lower_bound(&mappers, load, Switch { slots: 2, port_rate: 10.0 }), 20.5);
        // Until 10 s the switch is starved; 100 bytes and the output then remain.
        assert_eq!(lower_bound(&mappers, load, Switch { slots: 2, port_rate: 1.0 }), 65.0);
    }

    #[test]
    fn a_file_that_cannot_be_split_takes_one_thread_and_may_have_to_wait_for_it() {
        assert_eq!(unsplittable_time(&[], 4, 2.0), 0.0);
        assert_eq!(unsplittable_time(&[2.0, 100.0, 6.0], 2, 2.0), 50.0);
        assert_eq!(unsplittable_time(&[10.0; 4], 4, 2.0), 5.0);
        assert_eq!(unsplittable_time(&[10.0; 5], 4, 2.0), 10.0);
    }

    proptest! {
        #[test]
        fn no_way_to_deal_out_whole_files_beats_their_bound(
            files in prop::collection::vec((1.0..100.0, 0..3usize), 0..12),
        ) {
            let load = |thread| files.iter().filter(|it| it.1 == thread).map(|it| it.0).sum();
            let sizes = Vec::from_iter(files.iter().map(|it| it.0));
            let end_s = (0..3).map(load).fold(0.0, f64::max);
            prop_assert!(unsplittable_time(&sizes, 3, 1.0) <= end_s + 1e-9);
        }

        #[test]
        fn by_the_map_time_exactly_the_input_is_mapped(mappers in mappers(), bytes in 1.0..1e4) {
            let end = map_time(&mappers, bytes);
            let mapped: f64 = mappers.iter().map(|m| m.speed * (end - m.start_s).max(0.0)).sum();
            prop_assert!((mapped - bytes).abs() < 1e-6 * bytes);
        }
    }
}
