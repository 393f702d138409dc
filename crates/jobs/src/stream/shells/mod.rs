//! Makes the shells of a sandbox report each failure that a script does not test.
//!
//! `errexit` and `pipefail` cannot do that: they end a subshell whose status nobody reads, and turn a
//! condition round. So bash gets traps, which either do nothing or end the whole try. `sh` has no such
//! traps. It is therefore covered by a script that gives the user's scripts to bash, set up to match it.
//! `bash` is covered too, so that it gets the traps however it is started.
//!
//! | A script has | Verdict |
//! |---|---|
//! | a failure that `if`, `while`, `until`, `!` or `\|\|` tests, or one after `set +e` | passes |
//! | a death by a broken pipe, as in `sort \| head` | passes |
//! | a `grep` that finds nothing, or `((n++))` from 0 | fails, unless it ends a substitution among arguments |
//! | `tool && next`, where `tool` fails | fails, unless that is a test's "no", or a caller tests the list |
//! | `tool \| sort \|\| other`, where `tool` fails | fails without `pipefail`, since only `sort` is tested |
//! | `if tool`, where there is no such program | fails, unless its standard error goes to `/dev/null` |
//! | `tool &` with no `wait` | fails if `tool` fails before the command has ended |
//! | a program's failure in text from a pipe or a substitution, as `eval` or `bash` may get | fails unless it is in a function or ends a tested text, since no test there can be read |
//! | `a \| b &` in text that the script does not contain | fails without `pipefail` |
//! | `a \| b &`, if that outlasts an `exec`, or a subshell by a second | fails, since the status of `a` would be lost |
//! | `bash -i` or `bash -p` | fails, since those get no traps |
//! | `trap -p`, or a trap for `DEBUG` or `RETURN` | fails, since these traps do the watching |
//! | syntax that only bash knows, or a kept complaint of the shell, in a script for dash | fails, since bash would differ |
//!
//! The system's own scripts, and programs in other languages, are judged only by their status.

use sluice_mapreduce::{Result, TempFolder, disk};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Where a sandbox has bash itself, since `/bin/bash` is covered.
pub const BASH: &str = "/sluice/bash";
/// What makes each bash set the traps.
pub const VARIABLE: &str = "BASH_ENV=/sluice/scripts/failures.bash";

const SCRIPTS: [(&str, &str); 7] = [
    ("bash.bash", include_str!("bash.bash")),
    ("as-asked.bash", include_str!("as-asked.bash")),
    ("command.bash", include_str!("command.bash")),
    ("failures.bash", include_str!("failures.bash")),
    ("traps.bash", include_str!("traps.bash")),
    ("as-sh.bash", include_str!("as-sh.bash")),
    ("sh.bash", include_str!("sh.bash")),
];

/// The scripts, in a folder that lasts as long as this does.
pub struct Shells {
    folder: TempFolder,
    /// The program that `/bin/sh` is.
    sh: PathBuf,
    /// The one that `/bin/bash` is, which may be the same.
    bash: PathBuf,
}

impl Shells {
    pub fn unpack(parent: &Path) -> Result<Shells> {
        let folder = TempFolder::create("shipped-", parent)?;
        fs::set_permissions(folder.path(), Permissions::from_mode(0o700))
            .map_err(disk(folder.path()))?;
        for (name, text) in SCRIPTS {
            let path = folder.path().join(name);
            fs::write(&path, text)
                .and_then(|()| fs::set_permissions(&path, Permissions::from_mode(0o700)))
                .map_err(disk(&path))?;
        }
        let real = |path: &str| fs::canonicalize(path).unwrap_or_else(|_| path.into());
        Ok(Shells { folder, sh: real("/bin/sh"), bash: real("/bin/bash") })
    }

    /// Adds to the arguments of bubblewrap, after those for the system's folders.
    pub fn mount(&self, bwrap: &mut Command) {
        bwrap.arg("--ro-bind").arg(self.folder.path()).arg("/sluice/scripts");
        bwrap.arg("--ro-bind").arg(&self.sh).arg("/sluice/sh");
        bwrap.args(["--symlink", "scripts/command.bash", "/sluice/command"]);
        if self.sh.ends_with("dash") {
            bwrap.args(["--symlink", "sh", "/sluice/dash"]);
        }
        // A link cannot be covered, so its target is. In a sandbox, /bin is a mount of its own.
        for (program, cover) in [(&self.bash, "bash.bash"), (&self.sh, "sh.bash")] {
            let in_bin = Path::new("/bin").join(program.file_name().unwrap_or_default());
            for path in [program, &in_bin].into_iter().filter(|path| path.exists()) {
                bwrap.arg("--ro-bind").arg(self.folder.path().join(cover)).arg(path);
            }
        }
    }
}
