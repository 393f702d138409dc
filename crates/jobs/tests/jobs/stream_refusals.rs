//! `stream`: a program's report of a lack of room fails it, and a quotation of the same words does not.

use crate::fixture::{Fixture, WHOLE};
use sluice_mapreduce::Failure;

/// A strict shell would stop at a failed command, before its report is judged.
const LENIENT: &[&str] = &["stream", "--lenient-shell"];
const STRICT: &[&str] = &["stream"];

#[track_caller]
fn assert_prints(fixture: &Fixture, options: &[&str], expected: &str) {
    for shell in [STRICT, LENIENT] {
        let outcome = fixture.run(&[shell, options].concat(), &["input"], WHOLE);
        assert_eq!(outcome.as_deref(), Ok(expected.as_bytes()), "{shell:?} {options:?}");
    }
}

#[track_caller]
fn assert_heeded(fixture: &Fixture, options: &[&str]) {
    let [strict, lenient] =
        [STRICT, LENIENT].map(|shell| fixture.run(&[shell, options].concat(), &["input"], WHOLE));
    assert!(matches!(lenient, Err(Failure::Damaged(_))), "{options:?}: {lenient:?}");
    assert!(strict.is_err(), "{options:?}: {strict:?}");
}

#[test]
fn a_program_may_quote_a_lack_of_room_from_its_input_or_its_command() {
    let fixture = Fixture::new();
    fixture.write("input", "one line\n");
    assert_prints(&fixture, &["--mapper", "set -x; grep -cv 'No space left on device'"], "1\n");
    fixture.write("input", "cp: No space left on device\n");
    assert_prints(&fixture, &["--mapper", "cat >&2; echo whole"], "whole\n");
}

#[test]
fn a_reported_lack_of_room_is_heeded_beside_words_that_could_be_quoted() {
    let fixture = Fixture::new();
    let reports =
        |command| assert_heeded(&fixture, &["--mapper", &format!("{command}; echo short")]);
    let quotes = |command| {
        assert_prints(&fixture, &["--mapper", &format!("{command} >&2; echo whole")], "whole\n")
    };
    fixture.write("input", "one line\n");
    reports("grep -cv 'No space left on device' >/dev/full");
    let line = |at| format!("{at}\tlog{}: No space left on device\n", at % 7);
    fixture.write("input", String::from_iter((0..20_000).map(line)));
    reports("cat >/dev/full");
    reports("perl -MPOSIX -e '$! = ENOSPC; warn qq([Errno 28] $!)'");
    for command in ["cat", "sed 's/^/skipped: /'", "cut -f2 | tr A-Z a-z", "cut -d: -f2"] {
        quotes(command);
    }
    fixture.write("input", "No space left on device\n");
    quotes("sed 's/^/skipped: /'");
}

#[test]
fn a_shipped_script_may_quote_a_lack_of_room_from_its_own_text() {
    let fixture = Fixture::new();
    fixture.write("input", "one line\n");
    let script = fixture.write("count", "grep -cv 'No space left on device'");
    assert_prints(&fixture, &["--file", &script, "--mapper", "bash -x count"], "1\n");
    let compiled = fixture.write("count", "\0No space left on device");
    let careless = "echo whole >/dev/full; echo short";
    assert_heeded(&fixture, &["--file", &compiled, "--mapper", careless]);
}
