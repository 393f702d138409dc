//! The example does what docs/guide/programs.md says, and stays short.

use std::process::Command;

#[test]
fn groups_anagrams_from_the_command_line() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(
        folder.path().join("words"),
        "silent\nDormitory\nat\nlisten\ndirty room\nsluice\n",
    )
    .unwrap();
    let status = Command::new(env!("CARGO_BIN_EXE_anagrams"))
        .args("run anagrams --min-letters 3 -o out words".split(' '))
        .current_dir(&folder)
        .env_remove("SLUICE_CLUSTER")
        .status();
    assert!(status.unwrap().success());
    assert_eq!(
        std::fs::read_to_string(folder.path().join("out/part-00000.tsv")).unwrap(),
        "ceilsu\tsluice\ndimoorrty\tDormitory\tdirty room\neilnst\tlisten\tsilent\n"
    );
}

#[test]
fn fits_in_under_sixty_lines() {
    assert!(include_str!("../src/main.rs").lines().count() < 60);
}
