//! A typed job gets each key's values grouped, in order and streamed, and its errors are reported.

use crate::memory::peak_bytes;
use crate::pairs::Bench;
use sluice_mapreduce::typed::*;
use sluice_mapreduce::{
    Failure, Host, Job, LocalOptions, PartitionContext, Program, Records, Registry, run_locally,
};
use std::collections::BTreeMap;

/// Reads lines of `NAME YEAR AMOUNT`, and lists the first `TAKE` amounts of each name and year.
struct Amounts<const TAKE: usize, const SUMS: bool>;

impl<const TAKE: usize, const SUMS: bool> MapReduce for Amounts<TAKE, SUMS> {
    const NAME: &str = "amounts";
    const ABOUT: &str = "";
    type Options = ();
    type Input = TextLines;
    type Key = (String, i32);
    type Value = i64;

    fn new((): ()) -> Result<Self> {
        Ok(Amounts)
    }

    fn map(&self, line: &str, out: &mut Emitter<Self::Key, i64>) -> Result<()> {
        let [name, year, amount] = Vec::from_iter(line.split(' '))[..] else {
            return Err(Failure::Fatal("three columns".into()).into());
        };
        out.emit((name.to_owned(), year.parse()?), amount.parse()?)
    }

    const COMBINE: Option<Combiner<i64>> = if SUMS { Some(|a, b| a + b) } else { None };

    /// It ignores failed writes, which the engine must notice all the same.
    fn reduce(
        &self,
        key: Self::Key,
        amounts: impl Iterator<Item = i64>,
        out: &mut impl Write,
    ) -> Result<()> {
        let _ = write!(out, "{key:?}");
        amounts.take(TAKE).for_each(|amount| _ = write!(out, " {amount}"));
        let _ = writeln!(out);
        Ok(())
    }
}

type All = Amounts<{ usize::MAX }, false>;

fn open<J: MapReduce>() -> Box<dyn Job> {
    let program = Program::new(J::NAME, "null");
    Registry::default().with_typed::<J>().open(&program, &Host::default()).unwrap()
}

fn run<J: MapReduce>(input: &[u8], split_bytes: u64) -> sluice_mapreduce::Result<String> {
    let bench = Bench::new(32 << 20);
    let file = bench.workspace.folder.join("input");
    std::fs::write(&file, input).unwrap();
    let workspace = bench.workspace.clone();
    let options = LocalOptions { threads: 3, workspace, split_bytes: Some(split_bytes) };
    let parts = run_locally(&*open::<J>(), &[file], &options, &|_| ())?.parts;
    Ok(parts.iter().map(|part| std::fs::read_to_string(part).unwrap()).collect())
}

#[test]
fn values_are_grouped_and_ordered_however_many_the_reducer_takes() {
    let (mut input, mut groups) = (String::new(), BTreeMap::<_, Vec<i64>>::new());
    for n in 0..60_000 {
        let (name, year) = (["", "a", "a\0", "ab", "é"][n % 5], n as i32 % 4001 - 2000);
        let amount = i64::from(rand::random::<i32>());
        input += &format!("{name} {year} {amount}{}", ["\n", "\r\n"][n % 2]);
        groups.entry((name, year)).or_default().push(amount);
    }
    groups.values_mut().for_each(|amounts| amounts.sort_unstable());
    let expected = |shown: fn(&[i64]) -> Vec<i64>| {
        String::from_iter(groups.iter().map(|(key, amounts)| {
            let amounts = String::from_iter(shown(amounts).iter().map(|n| format!(" {n}")));
            format!("{key:?}{amounts}\n")
        }))
    };
    for split_bytes in [50_001, u64::MAX] {
        let input = input.as_bytes();
        assert!(run::<All>(input, split_bytes) == Ok(expected(<[_]>::to_vec)));
        assert!(run::<Amounts<1, false>>(input, split_bytes) == Ok(expected(|all| vec![all[0]])));
        assert!(run::<Amounts<0, false>>(input, split_bytes) == Ok(expected(|_| vec![])));
        let sums = expected(|all| vec![all.iter().sum()]);
        assert!(run::<Amounts<9, true>>(input, split_bytes) == Ok(sums));
    }
}

#[test]
fn a_mappers_error_names_the_file_and_the_record() {
    for (input, problem) in [
        (&b"a 1 1\nb 2 two\n"[..], "input: the record at byte 6: invalid digit"),
        (b"a 1 1\n\xff 2 2\n", "input: the line at byte 6 is not UTF-8"),
    ] {
        let outcome = run::<All>(input, 4);
        assert!(
            matches!(&outcome, Err(Failure::Input(why)) if why.contains(problem)),
            "{outcome:?}"
        );
    }
    assert_eq!(run::<All>(b"a\n", 4), Err(Failure::Fatal("three columns".into())));
}

/// The same record so many times, and then the end or a failure.
struct OneKey {
    key: Vec<u8>,
    left: u32,
    failure: Option<Failure>,
}

impl Records for OneKey {
    fn next(&mut self) -> sluice_mapreduce::Result<Option<(&[u8], &[u8])>> {
        if self.left == 0 {
            return self.failure.take().map_or(Ok(None), Err);
        }
        self.left -= 1;
        Ok(Some((&self.key, &[0x80; 8])))
    }
}

fn reduce(left: u32, failure: Option<Failure>, out: &mut dyn Write) -> Option<Failure> {
    let (bench, mut key) = (Bench::new(1 << 20), Vec::new());
    ("hot".to_owned(), 1i32).encode(&mut key);
    let labels = &Default::default();
    let partition = PartitionContext::sole(labels, &bench.workspace);
    open::<All>().reduce(&partition, &mut OneKey { key, left, failure }, out).err()
}

#[test]
fn a_hot_keys_values_are_not_collected() {
    let (bytes, failure) = peak_bytes(|| reduce(1_000_000, None, &mut std::io::sink()));
    assert!(failure.is_none() && bytes < 64 << 10, "{failure:?}, {bytes} bytes");
}

#[test]
fn a_failure_to_read_or_write_is_not_lost_inside_the_reducer() {
    let lost = Some(Failure::Disk("lost".into()));
    for records in [0, 3] {
        assert_eq!(reduce(records, lost.clone(), &mut Vec::new()), lost);
    }
    assert!(matches!(reduce(3, None, &mut &mut [0u8; 4][..]), Some(Failure::Disk(_))));
}
