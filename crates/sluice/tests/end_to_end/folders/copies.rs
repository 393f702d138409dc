//! A cohort is copied, whole or in part, and its log tells whether the copy is sound.

use super::{carriers, five_people};
use crate::sandbox::Sandbox;
use std::fs;

const ALL_COMMANDS: [&str; 5] = [
    "fetch copy -o out",
    "cohort add copy dora.sam",
    "cohort update copy",
    "cohort sweep copy",
    "cohort verify copy",
];

fn copied_once() -> Sandbox {
    let sandbox = Sandbox::in_memory();
    five_people(&sandbox, "study", "");
    sandbox.shell(
        "sluice cohort add study ann.sam bea.sam; sluice cohort update study; cp -r study copy",
    );
    sandbox
}

fn goes_on(sandbox: &Sandbox) {
    sandbox.shell("sluice cohort add study cleo.sam; sluice cohort withdraw study Bea; sluice cohort update study");
}

#[test]
fn a_copy_over_a_changed_copy_is_refused_whichever_files_it_overwrites() {
    for trials in [1, 9] {
        for copy in ["cp -r study/. copy", "cp -rn study/. copy || true"] {
            let sandbox = copied_once();
            (0..trials)
                .for_each(|trial| _ = sandbox.ok(&format!("cohort update copy -o trial-{trial}")));
            goes_on(&sandbox);
            sandbox.shell(copy);
            let before = sandbox.shell("find copy -type f | sort");
            ALL_COMMANDS.iter().for_each(|command| _ = sandbox.fails(command, "two histories"));
            assert_eq!(sandbox.shell("find copy -type f | sort"), before);
        }
    }
}

#[test]
fn the_original_is_got_back_from_a_mixture_as_its_refusal_says() {
    let sandbox = copied_once();
    (0..9).for_each(|trial| _ = sandbox.ok(&format!("cohort update copy -o trial-{trial}")));
    goes_on(&sandbox);
    let first_foreign = sandbox.names("study/log").len();
    sandbox.shell("cp -r study/. copy");
    sandbox.fails("cohort verify copy", &format!("the number {first_foreign} or a higher one"));
    sandbox.shell(&format!(
        "for n in $(seq {first_foreign} 99); do rm -f copy/log/*.$n.json copy/{{confirmed,data}}/$n-*; done"
    ));
    sandbox.ok("cohort verify copy");
    assert_eq!(carriers(&sandbox, "copy"), "Ann@100 Cleo@300");
}

#[test]
fn a_copy_that_is_only_brought_up_to_date_is_sound() {
    let sandbox = copied_once();
    goes_on(&sandbox);
    sandbox.shell("cp -r study/. copy");
    assert_eq!(carriers(&sandbox, "copy"), "Ann@100 Cleo@300");
    ALL_COMMANDS.iter().for_each(|command| _ = sandbox.ok(command));
    assert_eq!(sandbox.names("copy/confirmed").len(), 1);
}

#[test]
fn a_copy_that_lacks_the_last_withdrawal_serves_nobody() {
    let sandbox = copied_once();
    sandbox.ok("cohort withdraw study Bea");
    sandbox.shell("cp -r study/. copy; logs=(copy/log/*); rm ${logs[0]}");
    ALL_COMMANDS.iter().for_each(|command| _ = sandbox.fails(command, "is missing"));
}

#[test]
fn a_damaged_cache_is_not_stored_as_the_reference() {
    let mut sandbox = Sandbox::new();
    let cache = sandbox.path("cache");
    sandbox.set("SLUICE_CACHE", cache.to_string_lossy());
    let bases = String::from_iter(
        (0..100_000_u64).map(|at| ['A', 'C', 'G', 'T'][(at * at / 7 % 4) as usize]),
    );
    five_people(&sandbox, "unused", "");
    sandbox.shell(&format!("printf '>d\\n%s\\n' {bases} >>reference.fa; sleep 0.1"));
    sandbox.ok("cohort init earlier --reference reference.fa");
    let packed =
        sandbox.path("cache").join(sandbox.shell("ls -S cache | grep -v proofs | head -1").trim());
    let mut content = fs::read(&packed).unwrap();
    content[8192..12288].fill(0);
    fs::write(&packed, content).unwrap();

    sandbox.fails("cohort init study --reference reference.fa", "cache was damaged");
    sandbox.ok("cohort init study --reference reference.fa");
    sandbox.shell("rm -r cache reference.fa");
    sandbox.shell(
        "sluice cohort verify study; sluice cohort add study ann.sam; sluice cohort update study",
    );
    assert_eq!(carriers(&sandbox, "study"), "Ann@100");
}
