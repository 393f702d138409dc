//! The backups that the old releases took convert to sound catalogs.

use std::process::Command;

#[test]
fn each_old_backup_converts_to_one_catalog_that_keeps_the_invariants() {
    for version in 3..=8 {
        let archive = format!(
            "{}/../../golden/released/{version}-cluster.tar.gz",
            env!("CARGO_MANIFEST_DIR")
        );
        let backup =
            Command::new("tar").args(["-xOf", &archive, "backup"]).output().unwrap().stdout;
        let convert = || sluice_migrations::read_backup(&backup).unwrap();
        let meta = convert();
        assert!(!meta.datasets.is_empty());
        assert_eq!(meta.check_invariants(), Ok(()), "version {version}");
        assert!(meta == convert(), "two schedulers would differ on version {version}");
        assert!(meta == sluice_migrations::read_backup(&meta.to_backup().unwrap()).unwrap());
    }
}
