//! Why the schedulers have no leader, and what an operator can do about it.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

/// Why one scheduler knows of no leader. It is displayed as what follows the scheduler's name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NoLeader {
    /// Whether it has started but may not vote yet, because it must first hear from its peers.
    pub catching_up: bool,
    /// The peers that do not answer it.
    pub missing: MissingSchedulers,
    /// Whether it can store nothing until there is room on its disk.
    #[serde(default)]
    pub is_out_of_room: bool,
    /// Whether it has no log of its own, and too few of its peers have one to admit it.
    pub lacks_admission: bool,
}

impl NoLeader {
    /// What is said of a scheduler that [lacks admission](Self::lacks_admission).
    pub const NOT_ADMITTED: &str = "has an empty or copied folder, or a new address, and may not vote while most schedulers \
        do. Bring back their disks. If those are lost or have moved, make sure that the old schedulers \
        are off, and start the new ones with --force-join, which goes on from the logs that are left";
}

impl fmt::Display for NoLeader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.is_out_of_room {
            "waits for room on its disk"
        } else if self.lacks_admission {
            NoLeader::NOT_ADMITTED
        } else if self.catching_up {
            "has just started, and may not vote until it has compared logs with its peers"
        } else {
            "knows of no leader"
        })
    }
}

/// Schedulers that the cluster is waiting for, with their addresses, by id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MissingSchedulers(pub BTreeMap<u64, String>);

impl MissingSchedulers {
    /// Names them and says what to do, unless there are none.
    pub fn advice(&self) -> Option<String> {
        let names: Vec<_> =
            self.0.iter().map(|(id, address)| format!("scheduler {id} at {address}")).collect();
        let (them, id) = match Vec::from_iter(self.0.keys())[..] {
            [] => return None,
            [id] => ("it", format!("--id {id}")),
            _ => ("them", "its --id".to_owned()),
        };
        Some(format!(
            "The cluster is waiting for {}. Start or reconnect {them}. If a scheduler is gone for \
             good, start a new one with {id} and an empty --dir, on any machine",
            names.join(" and ")
        ))
    }

    /// `problem`, followed by the `advice`(Self::advice) if there is any.
    pub fn explain(&self, problem: &str) -> String {
        self.advice().map_or_else(|| problem.to_owned(), |advice| format!("{problem}. {advice}"))
    }
}
