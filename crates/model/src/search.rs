//! Plays many random histories, and shrinks those that fail.

use crate::checks::{Broken, Promise};
use crate::history::{Step, history};
use crate::home::Home;
use crate::referee::{Marks, play};
use proptest::strategy::{Strategy, ValueTree};
use proptest::test_runner::{Config, RngSeed, TestRunner};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

/// Shrinking takes as long as hundreds of histories.
const MAX_FAILURES: usize = 40;

/// Which histories to play. Each has a seed of its own, which fixes all that happens in it.
pub struct Search {
    /// The seeds.
    pub seeds: Range<u64>,
}

/// What a search has found.
#[derive(Default)]
pub struct Survey {
    /// How many histories have reached each rare branch.
    pub marks: BTreeMap<&'static str, usize>,
    /// The first failures, shrunk.
    pub failures: Vec<Failure>,
    /// How many histories have broken each promise.
    pub counts: BTreeMap<Promise, usize>,
}

/// A history that breaks a promise.
pub struct Failure {
    seed: u64,
    history: Vec<Step>,
    broken: Broken,
}

impl Search {
    /// The first `count` seeds, or those that `FIRST_SEED` and `SEEDS` in the environment give.
    pub fn from_environment(count: u64) -> Search {
        let number = |name| {
            let text = std::env::var(name).ok()?;
            Some(text.parse::<u64>().unwrap_or_else(|_| panic!("{name} must be a number")))
        };
        let first = number("FIRST_SEED").unwrap_or(0);
        Search { seeds: first..first + number("SEEDS").unwrap_or(count) }
    }

    /// Plays each history on a new home.
    pub fn run<H: Home>(&self, new_home: impl Fn() -> H) -> Survey {
        self.run_with(|history| play(history, new_home()))
    }

    /// Has each history played in this way.
    pub fn run_with(&self, play: impl Fn(&[Step]) -> Result<Marks, Broken>) -> Survey {
        let strategy = history();
        let mut survey = Survey::default();
        for seed in self.seeds.clone() {
            let mut runner =
                TestRunner::new(Config { rng_seed: RngSeed::Fixed(seed), ..Config::default() });
            let history = strategy.new_tree(&mut runner).expect("no history is rejected").current();
            match play(&history) {
                Ok(marks) => {
                    marks.into_iter().for_each(|mark| *survey.marks.entry(mark).or_default() += 1)
                }
                Err(broken) => {
                    let count = survey.counts.entry(broken.promise).or_default();
                    *count += 1;
                    if *count <= MAX_FAILURES {
                        survey.failures.push(Failure { seed, history, broken }.shrunk(&play));
                    }
                }
            }
        }
        survey.failures.sort_by_key(|failure| (failure.broken.promise, failure.history.len()));
        survey.failures.dedup_by(|one, other| one.history == other.history);
        survey
    }
}

impl Failure {
    /// Leaves out steps and makes them plainer for as long as the same promise is broken. Proptest would go over
    /// the list only once, and so leave many a step that could go after a later one has gone.
    fn shrunk(mut self, play: impl Fn(&[Step]) -> Result<Marks, Broken>) -> Failure {
        let mut place = 0;
        let mut unchanged = 0;
        while unchanged < self.history.len() {
            place %= self.history.len();
            let smaller = smaller_at(&self.history, place).into_iter().find_map(|history| {
                let broken = play(&history).err()?;
                (broken.promise == self.broken.promise).then_some(Failure {
                    history,
                    broken,
                    ..self
                })
            });
            match smaller {
                Some(smaller) => {
                    self = smaller;
                    unchanged = 0;
                }
                None => {
                    place += 1;
                    unchanged += 1;
                }
            }
        }
        self
    }
}

/// The histories that lack this step, or it and a later one, or have a plainer one in its place.
fn smaller_at(history: &[Step], place: usize) -> Vec<Vec<Step>> {
    let without =
        |history: &[Step], place: usize| [&history[..place], &history[place + 1..]].concat();
    let mut all = vec![without(history, place)];
    for plainer in history[place].plainer() {
        all.push([&history[..place], &[plainer], &history[place + 1..]].concat());
    }
    if history.len() < 20 {
        all.extend(
            (place + 1..history.len()).map(|later| without(&without(history, later), place)),
        );
    }
    all
}

impl fmt::Display for Survey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Failure { seed, history, broken } in &self.failures {
            writeln!(f, "seed {seed} breaks {:?} {}", broken.promise, broken.how)?;
            for (place, step) in history.iter().enumerate() {
                writeln!(f, "    {step:?}, // {}", place + 1)?;
            }
        }
        writeln!(f, "broken promises: {:?}", self.counts)?;
        self.marks.iter().try_for_each(|(mark, count)| writeln!(f, "{count:7} {mark}"))
    }
}
