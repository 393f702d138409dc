//! How long a job will take, given the [`Profile`]s of earlier jobs of its kind.
//!
//! The sizes of the most similar job are scaled to the new input, and go through the planner's own
//! models: [`balance()`] for the maps, and [`StagedLoad`] for what follows. The models leave much out,
//! so each profile also has a [`Fit`] of them to its own job, and that corrects the prediction. A job
//! that repeats an earlier one is thus predicted to take as long, and the models only have to be right
//! about what has changed. `journal/forecast.md` has the evidence.

use crate::{
    Load, Mapper, Pool, StagedLoad, Switch, balance, choose_layout, choose_staged_layout,
    lower_bound, map_time, unsplittable_time,
};
use sluice_protocol::{ContentHash, EarlyWork, Fit, Profile, Selectivity};
use std::sync::Arc;

/// How many profiles are kept of one kind of job.
const MAX_PROFILES: usize = 8;
/// Jobs with the same options are alike if their sizes are within this factor.
const ALIKE: f64 = 2.0;
/// Other options count as a difference in size of this factor.
const OTHER_OPTIONS: f64 = 30.0;
/// Jobs that read less than this part of their input do not differ by how much less.
const LITTLE_READ: f64 = 0.05;
/// A plan suits two jobs alike if their times, each over that of its maps, are within this factor.
const SAME_TAIL: f64 = 1.25;
/// What the models leave out beyond this is taken to grow with the job.
const MAX_DELAY_S: f64 = 0.5;
/// The pools of all sweeps of [`balance()`] together, and the most sweeps.
const POOLS_LEVELLED: usize = 200_000;
const MAX_SWEEPS: usize = 20;
/// Until some job has had stages, the early ones are taken to shuffle this part of the map output,
/// and the last this many times the output.
const EARLY_PART: f64 = 0.04;
const LAST_PART: f64 = 1.5;

/// A job as it is about to begin, and its cluster.
#[derive(Clone, Debug)]
pub struct Outset {
    /// As in a [`Profile`].
    pub options: ContentHash,
    /// All of the input.
    pub input_bytes: f64,
    /// The part that has to be read, by its holders.
    pub pools: Vec<Pool>,
    /// The same by files.
    pub file_bytes: Vec<f64>,
    /// The workers. One that is not expected starts at infinity.
    pub mappers: Vec<Mapper>,
    /// Their threads.
    pub threads: usize,
    /// The switch, as it is configured.
    pub switch: Switch,
    /// Whether the plan may have one stage, and whether it may have several.
    pub may_have: [bool; 2],
    /// The waves, if the user has fixed them.
    pub waves: Option<u32>,
    /// The reducers, likewise.
    pub reducers: Option<u32>,
}

/// What a job is expected to do.
#[derive(Clone, Debug)]
pub struct Prediction {
    /// The input that each mapper reads.
    pub shares: Vec<f64>,
    /// Its map output and its output.
    pub selectivity: Selectivity,
    /// The waves, and what all stages shuffle, if there are several stages.
    pub staged: Option<(u32, f64)>,
    /// When it commits.
    pub end_s: f64,
    /// What no schedule could beat.
    pub bound_s: f64,
}

/// One plan's way from the end of the maps to the commit.
struct Finish {
    staged: Option<(u32, f64)>,
    /// What the maps and the switch alone would allow.
    floor_s: f64,
    /// When the model has it end.
    end_s: f64,
}

/// By what factor two positive numbers differ.
fn ratio(a: f64, b: f64) -> f64 {
    a.max(b).max(f64::MIN_POSITIVE) / a.min(b).max(f64::MIN_POSITIVE)
}

/// How much a job differs from an earlier one, as a factor. Every scheduler computes this, so it uses
/// only operations that are the same on every machine.
fn difference(earlier: &Profile, options: ContentHash, input_bytes: f64, read_bytes: f64) -> f64 {
    let read = |bytes: f64, of: f64| (bytes / of.max(1.0)).max(LITTLE_READ);
    ratio(earlier.input_bytes, input_bytes)
        * ratio(read(earlier.read_bytes, earlier.input_bytes), read(read_bytes, input_bytes))
        * if earlier.options == options { 1.0 } else { OTHER_OPTIONS }
}

/// Adds a profile to those of its kind, of which the newest is last. It replaces any that is like it,
/// so that a hundred small jobs do not push out the one large one.
pub fn remember(profiles: &mut Vec<Arc<Profile>>, new: Arc<Profile>) {
    profiles.retain(|old| difference(old, new.options, new.input_bytes, new.read_bytes) >= ALIKE);
    if profiles.len() >= MAX_PROFILES {
        let is_largest = profiles.iter().all(|other| other.read_bytes <= profiles[0].read_bytes);
        profiles.remove(usize::from(is_largest));
    }
    profiles.push(new);
}

/// The workers' speeds in all of the profiles. Of those of one worker, the last is from the job that
/// read most nearly as much. So a job that reused its input does not speak for one that cannot.
pub fn known_speeds(
    profiles: &[Arc<Profile>],
    options: ContentHash,
    read_bytes: f64,
) -> impl Iterator<Item = (&str, f64)> {
    let difference = |it: &Profile| {
        ratio(it.read_bytes, read_bytes) * if it.options == options { 1.0 } else { OTHER_OPTIONS }
    };
    let mut profiles = Vec::from_iter(profiles);
    profiles.sort_by(|a, b| difference(b).total_cmp(&difference(a)));
    profiles.into_iter().flat_map(|it| &it.speeds).map(|(name, speed)| (&**name, f64::from(*speed)))
}

/// Applies to a span, which cannot be shorter than `least_s`, what the model got wrong about an
/// earlier one.
fn corrected(span_s: f64, least_s: f64, earlier: Fit) -> f64 {
    let Fit { modelled_s, real_s, .. } = earlier;
    if real_s < modelled_s {
        let needed = (real_s - earlier.least_s).max(0.0) / (modelled_s - earlier.least_s).max(1e-9);
        return least_s + (span_s - least_s) * needed;
    }
    // A short delay may be fixed or may grow with the job, so it is scaled by the root of the growth.
    let delay_s = (real_s - modelled_s).min(MAX_DELAY_S);
    let growth = (span_s + delay_s) / (modelled_s + delay_s).max(1e-9);
    span_s + delay_s * growth.sqrt() + (real_s - modelled_s - delay_s) * growth
}

impl Outset {
    fn read_bytes(&self) -> f64 {
        self.file_bytes.iter().sum()
    }

    fn difference(&self, earlier: &Profile) -> f64 {
        difference(earlier, self.options, self.input_bytes, self.read_bytes())
    }

    /// Predicts the job from the earlier ones of its kind, or else from what it `says` of itself.
    /// There is no prediction if some input has no holder that is expected.
    pub fn predict(&self, earlier: &[Arc<Profile>], says: Selectivity) -> Option<Prediction> {
        let by_likeness = |a: &&Arc<Profile>, b: &&Arc<Profile>| {
            self.difference(a).total_cmp(&self.difference(b))
        };
        let profile = match earlier.iter().rev().min_by(by_likeness) {
            Some(nearest) => {
                let is_other_size = |it: &&Arc<Profile>| {
                    it.options == nearest.options
                        && ratio(it.input_bytes, nearest.input_bytes) >= ALIKE
                };
                let second = earlier.iter().rev().filter(is_other_size).min_by(by_likeness);
                resized(nearest, second.map(|it| &**it), self.input_bytes)
            }
            None => assumed(self.input_bytes, says),
        };
        let (modelled_s, shares) = self.mapping(&profile)?;
        let mapped_s = corrected(modelled_s, 0.0, profile.mapping);
        let (end_s, staged) = self.likely_end(&profile, mapped_s);
        let ideal = Profile { slot_efficiency: profile.slot_efficiency.max(1.0), ..profile };
        let ideal_s = map_time(&self.mappers, self.read_bytes());
        let bound_s = self.finish(&ideal, ideal_s, staged.is_some()).floor_s.min(end_s);
        Some(Prediction { shares, selectivity: ideal.selectivity, staged, end_s, bound_s })
    }

    /// The end and the stages of the plan that the job is likely to choose.
    fn likely_end(&self, profile: &Profile, mapped_s: f64) -> (f64, Option<(u32, f64)>) {
        let had_stages = profile.early.is_some();
        let [same, other] = [had_stages, !had_stages].map(|it| self.finish(profile, mapped_s, it));
        let same_s = corrected(same.end_s, same.floor_s, profile.finishing);
        // The earlier job knew more when it chose. So its choice stands, unless that now leaves
        // more to do after the maps.
        let Profile { mapping, finishing, .. } = profile;
        let stands = profile.options == self.options
            && same.end_s * mapping.real_s < SAME_TAIL * finishing.modelled_s * mapped_s;
        match [had_stages, !had_stages].map(|it| self.may_have[usize::from(it)]) {
            [true, may_change] if !may_change || stands || same_s <= other.end_s => {
                (same_s, same.staged)
            }
            _ => (other.end_s, other.staged),
        }
    }

    /// Completes the profile of a job that began like this, ended its maps at `mapped_s` and
    /// committed at `end_s`.
    pub fn fit(&self, profile: Profile, mapped_s: f64, end_s: f64) -> Option<Profile> {
        let mapping = Fit { least_s: 0.0, modelled_s: self.mapping(&profile)?.0, real_s: mapped_s };
        let finish = self.finish(&profile, mapped_s, profile.early.is_some());
        let finishing = Fit { least_s: finish.floor_s, modelled_s: finish.end_s, real_s: end_s };
        let is_sound = (mapping.modelled_s + finishing.modelled_s).is_finite();
        is_sound.then_some(Profile { mapping, finishing, ..profile })
    }

    /// When the maps end, and what each mapper reads.
    fn mapping(&self, profile: &Profile) -> Option<(f64, Vec<f64>)> {
        let (mut end_s, shares) = self.balanced(&self.mappers)?;
        if profile.has_spare_reads {
            // Others can read a holder's input, as far as its port and the slots allow.
            let slots_each =
                f64::from(self.switch.slots) / self.working(end_s).count().max(1) as f64;
            let remote_rate = self.switch.port_rate * (2.0 * slots_each).min(1.0);
            let helped = |it: &Mapper| Mapper { speed: it.speed + remote_rate, ..*it };
            let helped_s = self.balanced(&Vec::from_iter(self.mappers.iter().map(helped)))?.0;
            let best_s = helped_s.max(map_time(&self.mappers, self.read_bytes()));
            end_s = end_s.min(best_s);
        }
        if profile.is_unsplittable {
            let speed: f64 = self.working(f64::MAX).map(|mapper| mapper.speed).sum();
            let thread_speed = speed / self.threads as f64;
            end_s = end_s.max(unsplittable_time(&self.file_bytes, self.threads, thread_speed));
        }
        Some((end_s, shares))
    }

    fn balanced(&self, mappers: &[Mapper]) -> Option<(f64, Vec<f64>)> {
        let is_held = |pool: &Pool| pool.shares.iter().any(|it| mappers[it.0].start_s.is_finite());
        if !self.pools.iter().all(is_held) || self.working(f64::MAX).next().is_none() {
            return None;
        }
        let (mut pools, mut shares) = (self.pools.clone(), vec![0.0; mappers.len()]);
        let sweeps = (POOLS_LEVELLED / pools.len().max(1)).clamp(1, MAX_SWEEPS);
        let ends_s = balance(mappers, &mut pools, sweeps);
        pools.iter().flat_map(|pool| &pool.shares).for_each(|(at, bytes)| shares[*at] += bytes);
        let busy = ends_s.into_iter().zip(&shares).filter(|(_, bytes)| **bytes > 0.0);
        Some((busy.map(|(end_s, _)| end_s).fold(0.0, f64::max), shares))
    }

    fn working(&self, by_s: f64) -> impl Iterator<Item = &Mapper> {
        self.mappers.iter().filter(move |mapper| mapper.start_s <= by_s)
    }

    fn finish(&self, profile: &Profile, mapped_s: f64, is_staged: bool) -> Finish {
        let port_rate = self.switch.port_rate * profile.slot_efficiency;
        let (switch, workers) =
            (Switch { port_rate, ..self.switch }, self.working(mapped_s).count());
        let load = StagedLoad {
            map_end_s: mapped_s,
            held_until_s: self.working(mapped_s).map(|mapper| mapper.start_s).fold(0.0, f64::max),
            mappers: workers.max(1) as u32,
            workers: workers.max(1) as u32,
            ..work(profile)
        };
        let (staged, floor_s, end_s) = if is_staged {
            let layout = choose_staged_layout(load, switch, self.waves, self.reducers);
            let shuffle_bytes = load.early_bytes + load.last_bytes;
            let broadcast_bytes = load.broadcast_bytes * f64::from(load.mappers);
            let crossing_s =
                (shuffle_bytes + broadcast_bytes + load.output_bytes) / switch.capacity();
            (Some((layout.waves, shuffle_bytes)), mapped_s.max(crossing_s), layout.end_s)
        } else {
            let shuffle_bytes = load.map_output_bytes;
            let shuffle =
                Load { input_bytes: self.read_bytes().max(1.0), shuffle_bytes, output_bytes: 0.0 };
            // The maps may be quicker than their mappers' speeds suggest.
            let haste =
                (map_time(&self.mappers, shuffle.input_bytes) / mapped_s.max(1e-9)).max(1.0);
            let hasten =
                |it: &Mapper| Mapper { start_s: it.start_s / haste, speed: it.speed * haste };
            let mappers = Vec::from_iter(self.mappers.iter().map(hasten));
            let shuffled_s = lower_bound(&mappers, shuffle, switch).max(mapped_s);
            let layout = choose_layout(shuffle_bytes, load.workers, 0, switch);
            let end_s =
                load.one_stage_end_s(switch, self.reducers.unwrap_or(layout.reducers), shuffled_s);
            (None, shuffled_s + load.output_bytes / switch.capacity(), end_s)
        };
        Finish { staged, floor_s, end_s: end_s.max(floor_s) }
    }
}

/// The work of both plans, of which the profile has measured one.
fn work(profile: &Profile) -> StagedLoad {
    let Profile { input_bytes, selectivity, shuffle_bytes, reduce_s, .. } = *profile;
    let output_bytes = input_bytes * selectivity.output;
    let (map_output_bytes, last_bytes, early, reduce_s) = match profile.early {
        Some(early) => (input_bytes * selectivity.shuffle, shuffle_bytes, early, reduce_s),
        None => {
            // The last stage's maps and reduces together do what one stage's reduces do.
            let (shuffle_bytes, last_map_s) = (shuffle_bytes * EARLY_PART, reduce_s / 2.0);
            let early = EarlyWork { shuffle_bytes, last_map_s, ..EarlyWork::default() };
            (profile.shuffle_bytes, output_bytes * LAST_PART, early, reduce_s - last_map_s)
        }
    };
    StagedLoad {
        is_ordered: profile.is_ordered,
        map_output_bytes,
        direct_reduce_s: early.last_map_s + reduce_s,
        early_bytes: early.shuffle_bytes,
        broadcast_bytes: early.broadcast_bytes,
        last_bytes,
        output_bytes: profile.copy_bytes,
        early_map_s: early.map_s,
        stage_map_s: early.last_map_s,
        early_reduce_s: early.reduce_s,
        reduce_s,
        ..StagedLoad::default()
    }
}

/// The profile of a job of which nothing is known but what it says.
fn assumed(input_bytes: f64, selectivity: Selectivity) -> Profile {
    Profile {
        input_bytes,
        selectivity,
        shuffle_bytes: input_bytes * selectivity.shuffle,
        copy_bytes: input_bytes * selectivity.output,
        is_ordered: true,
        slot_efficiency: 1.0,
        ..Profile::default()
    }
}

/// The sizes that a job would have had with so much input. They grow in proportion, unless a
/// `second` job shows some other power: a vocabulary grows less than its text, and a table of alleles
/// by samples more than its reads.
fn resized(profile: &Profile, second: Option<&Profile>, input_bytes: f64) -> Profile {
    let growth = input_bytes.max(1.0) / profile.input_bytes.max(1.0);
    // By what factor the bytes for each byte of input change.
    let change = |part: fn(&Profile) -> f64| {
        let power =
            second.map(|it| (part(it) / part(profile)).log(it.input_bytes / profile.input_bytes));
        growth.powf(power.filter(|it| it.is_finite()).unwrap_or(0.0).clamp(-1.0, 1.0))
    };
    let (mapped, made) = (change(|it| it.selectivity.shuffle), change(|it| it.selectivity.output));
    let Selectivity { shuffle, output } = profile.selectivity;
    let selectivity = Selectivity { shuffle: shuffle * mapped, output: output * made };
    let (mapped, made) = (growth * mapped, growth * made);
    let last = if profile.early.is_some() { made } else { mapped };
    let early = profile.early.map(|it| EarlyWork {
        shuffle_bytes: it.shuffle_bytes * mapped,
        broadcast_bytes: it.broadcast_bytes * made.sqrt(),
        map_s: it.map_s * mapped,
        reduce_s: it.reduce_s * mapped,
        last_map_s: it.last_map_s * mapped,
    });
    let (shuffle_bytes, reduce_s) = (profile.shuffle_bytes * last, profile.reduce_s * last);
    Profile {
        input_bytes,
        selectivity,
        shuffle_bytes,
        reduce_s,
        copy_bytes: profile.copy_bytes * made,
        early,
        speeds: Vec::new(),
        ..*profile
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALF: Selectivity = Selectivity { shuffle: 0.5, output: 0.1 };

    /// Four workers that can each map 1 MB of shared storage in a second.
    fn outset(megabytes: f64, port_rate: f64) -> Outset {
        let bytes = megabytes * 1e6;
        Outset {
            options: ContentHash::default(),
            input_bytes: bytes,
            pools: vec![Pool { bytes, shares: (0..4).map(|worker| (worker, 0.0)).collect() }],
            file_bytes: vec![bytes],
            mappers: vec![Mapper { start_s: 0.0, speed: 1e6 }; 4],
            threads: 4,
            switch: Switch { slots: 2, port_rate },
            may_have: [true, false],
            waves: None,
            reducers: None,
        }
    }

    fn profile(
        outset: &Outset,
        selectivity: Selectivity,
        mapped_s: f64,
        end_s: f64,
    ) -> Arc<Profile> {
        let sizes =
            Profile { read_bytes: outset.read_bytes(), ..assumed(outset.input_bytes, selectivity) };
        Arc::new(outset.fit(sizes, mapped_s, end_s).unwrap())
    }

    fn end_s(outset: &Outset, earlier: &[Arc<Profile>]) -> f64 {
        outset.predict(earlier, HALF).unwrap().end_s
    }

    #[test]
    fn a_repeated_job_is_predicted_to_take_as_long_however_wrong_the_model_was() {
        for (port_rate, mapped_s, ended_s) in
            [(1e9, 31.0, 60.0), (1e9, 20.0, 21.0), (1e5, 26.0, 340.0)]
        {
            let job = outset(100.0, port_rate);
            let predicted_s = end_s(&job, &[profile(&job, HALF, mapped_s, ended_s)]);
            assert!((predicted_s - ended_s).abs() < 1e-6, "{predicted_s} s for {ended_s} s");
        }
    }

    #[test]
    fn the_fixed_delays_of_a_small_job_are_not_scaled_up_with_it() {
        let small = profile(&outset(1.0, 1e9), HALF, 0.5, 1.0);
        assert!((250.0..280.0).contains(&end_s(&outset(1000.0, 1e9), &[small])));
    }

    #[test]
    fn a_job_with_time_to_spare_on_the_switch_does_not_hide_that_another_has_none() {
        let roomy = profile(&outset(100.0, 1e7), HALF, 25.0, 25.5);
        assert!((300.0..310.0).contains(&end_s(&outset(100.0, 1e5), &[roomy])));
    }

    #[test]
    fn two_jobs_show_how_the_output_grows() {
        let earlier = [(10.0, 0.4), (40.0, 0.2)].map(|(megabytes, output)| {
            profile(&outset(megabytes, 1e9), Selectivity { output, ..HALF }, 1.0, 1.0)
        });
        let output =
            |earlier| outset(160.0, 1e9).predict(earlier, HALF).unwrap().selectivity.output;
        assert!((output(&earlier) - 0.1).abs() < 1e-9 && output(&earlier[1..]) == 0.2);
    }

    #[test]
    fn input_that_one_worker_holds_waits_for_it_unless_others_can_read_it() {
        let mut job = outset(100.0, 1e6);
        job.pools[0].shares.truncate(1);
        let reads = |has_spare_reads| Profile { has_spare_reads, ..Profile::default() };
        assert_eq!(
            [false, true].map(|it| job.mapping(&reads(it)).unwrap().0.round()),
            [100.0, 50.0]
        );
        job.mappers[0].start_s = f64::INFINITY;
        assert!(job.predict(&[], HALF).is_none());
    }

    #[test]
    fn neither_small_jobs_nor_one_that_reused_its_input_displace_a_large_one() {
        let job = |input_bytes: f64, read_bytes, speed| {
            let speeds = vec![("w0".to_owned(), speed)];
            Arc::new(Profile { input_bytes, read_bytes, speeds, ..Profile::default() })
        };
        let mut profiles = vec![job(1e15, 1e15, 100.0)];
        remember(&mut profiles, job(1e15, 1e9, 2.0));
        assert_eq!(profiles.len(), 2);
        for bytes in (0..99).map(|it| 3f64.powi(it % 20)) {
            remember(&mut profiles, job(bytes, bytes, 1.0));
        }
        assert_eq!(profiles.len(), MAX_PROFILES);
        let speeds = known_speeds(&profiles, ContentHash::default(), 5e14);
        assert_eq!(speeds.last(), Some(("w0", 100.0)));
    }
}
