//! A local run recovers from what a mapper may get wrong, and refuses input that it cannot trust.

use crate::pairs::Bench;
use sluice_mapreduce::*;
use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const FILE_BYTES: u64 = 1000;

/// Emits the offsets that it believes are its own, starting where the closure says, or fails as the
/// closure does.
struct Offsets<F>(F);

impl<F: Fn(&InputSplit<'_>) -> Result<u64> + Send + Sync> Job for Offsets<F> {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        let first = self.0(split);
        for offset in *first.as_ref().unwrap_or(&0)..split.range.end {
            out.emit(&offset.to_be_bytes(), b"")?;
            out.count("offsets", 1);
        }
        Ok(RecordBoundaries { first: first?, next: split.range.end })
    }

    fn reduce(
        &self,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        while let Some((key, _)) = records.next()? {
            out.write_all(key).map_err(unwritable)?;
        }
        Ok(())
    }
}

fn input(bench: &Bench) -> PathBuf {
    let path = bench.folder.path().join("input");
    std::fs::write(&path, [0; FILE_BYTES as usize]).unwrap();
    path
}

/// Succeeds only with every offset counted once.
fn run_on(
    bench: &Bench,
    files: &[PathBuf],
    begin: impl Fn(&InputSplit<'_>) -> Result<u64> + Send + Sync,
) -> Result<()> {
    let options =
        LocalOptions { threads: 4, workspace: bench.workspace.clone(), split_bytes: Some(100) };
    let mapped_bytes = AtomicU64::new(0);
    let output = run_locally(&Offsets(begin), files, &options, &|bytes| {
        _ = mapped_bytes.fetch_add(bytes, Relaxed)
    })?;
    let offsets: Vec<u8> =
        output.parts.iter().flat_map(|part| std::fs::read(part).unwrap()).collect();
    assert!(offsets.into_iter().eq((0..FILE_BYTES).flat_map(u64::to_be_bytes)));
    assert_eq!(
        (output.accumulators.counters["offsets"], mapped_bytes.into_inner()),
        (FILE_BYTES, FILE_BYTES)
    );
    Ok(())
}

fn run(begin: impl Fn(&InputSplit<'_>) -> Result<u64> + Send + Sync) -> Result<()> {
    let bench = Bench::new(64 << 20);
    run_on(&bench, &[input(&bench)], begin)
}

#[test]
fn only_splits_that_guessed_wrong_or_were_uncertain_are_mapped_again() {
    let told = AtomicU64::new(0);
    let outcome = run(|split| match (split.first, split.range.start) {
        (Some(first), _) => Ok(first).inspect(|_| _ = told.fetch_add(1, Relaxed)),
        (None, 300 | 400) => Ok(split.range.start - 7),
        (None, 900) => Err(Failure::UncertainBoundary("garbled".into())),
        (None, start) => Ok(start),
    });
    assert_eq!((outcome, told.into_inner()), (Ok(()), 3));
}

#[test]
fn an_uncertain_boundary_at_a_known_start_is_bad_input() {
    let outcome = run(|split| {
        if split.range.start == 500 {
            Err(Failure::UncertainBoundary("garbled".into()))
        } else {
            Ok(split.range.start)
        }
    });
    assert_eq!(outcome, Err(Failure::Input("garbled".into())));
}

#[test]
fn a_job_that_will_not_chain_gives_no_answer() {
    assert!(matches!(run(|split| Ok(split.range.start + 1)), Err(Failure::Fatal(_))));
}

#[test]
fn an_indivisible_file_is_mapped_whole_even_if_some_splits_succeeded() {
    assert_eq!(
        run(|split| if split.range.start == 800 {
            Err(Failure::Indivisible)
        } else {
            Ok(split.range.start)
        }),
        Ok(())
    );
    assert_eq!(run(|_| Err(Failure::Indivisible)), Err(Failure::Indivisible));
}

#[test]
fn a_flaky_split_gets_four_tries_and_counts_once() {
    for (failures, expected) in [(3, Ok(())), (4, Err(Failure::Retryable("again".into())))] {
        let tries = AtomicU64::new(0);
        let outcome = run(|split| match split.range.start {
            200 if tries.fetch_add(1, Relaxed) < failures => {
                Err(Failure::Retryable("again".into()))
            }
            start => Ok(start),
        });
        assert_eq!(outcome, expected);
    }
}

#[test]
fn files_that_are_missing_repeated_or_changing_are_refused_by_name() {
    let bench = Bench::new(64 << 20);
    let [path, link, missing] =
        [input(&bench), bench.folder.path().join("link"), bench.folder.path().join("missing")];
    std::fs::hard_link(&path, &link).unwrap();
    let refusal = |files: &[PathBuf]| {
        let grow = |split: &InputSplit<'_>| {
            std::fs::write(&path, [0; 2000]).unwrap();
            Ok(split.range.start)
        };
        run_on(&bench, files, grow).unwrap_err().to_string()
    };
    assert!(refusal(&[missing]).contains("missing: No such file"));
    assert!(refusal(&[bench.folder.path().into()]).contains("not a regular file"));
    assert!(refusal(&[path.clone(), link]).contains("link is given twice"));
    assert!(refusal(std::slice::from_ref(&path)).contains("input changed"));
}

#[test]
fn the_job_decides_about_an_empty_file() {
    let bench = Bench::new(64 << 20);
    let path = input(&bench);
    std::fs::write(&path, "").unwrap();
    let outcome =
        run_on(&bench, &[path], |split| Err(Failure::Input(format!("{:?}", split.range))));
    assert_eq!(outcome, Err(Failure::Input("0..0".into())));
}

#[test]
fn a_hidden_folder_that_ctrl_c_has_removed_is_not_made_again() {
    let mut bench = Bench::new(64 << 20);
    let (files, hidden) = ([input(&bench)], bench.folder.path().join(".sluice-x"));
    bench.workspace.folder = hidden.join("secret/scratch");
    let begin = |split: &InputSplit<'_>| Ok(split.range.start);
    assert!(run_on(&bench, &files, begin).is_err());
    assert!(TempFolder::create("script-", &bench.workspace.folder).is_err());
    assert!(!hidden.exists());

    std::fs::create_dir(&hidden).unwrap();
    run_on(&bench, &files, begin).unwrap();
    TempFolder::create("script-", &hidden.join("secret/job/shipped")).unwrap();
}
