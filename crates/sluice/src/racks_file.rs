//! `racks.toml` in a cluster's folder: the rack of each machine. It is kept there so that an
//! installer which is run again gives a machine the same rack. `ports.toml` does that for its port's rate.

use anyhow::{Context, Result, bail};
use sluice_wire::write_durably;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

const FILE: &str = "racks.toml";

/// Each machine's rack.
#[derive(Default)]
pub struct Racks(BTreeMap<String, String>);

impl Racks {
    /// Reads the values of `cluster init --rack`.
    pub fn parse(values: &[String]) -> Result<Racks> {
        let mut racks = Racks::default();
        for value in values {
            let Some((rack, machines)) = value.split_once('=').filter(|(rack, _)| !rack.is_empty())
            else {
                bail!("--rack {value}: name the rack and its machines, as in --rack r1=a,b,c");
            };
            for machine in machines.split(',') {
                match racks.0.insert(machine.into(), rack.into()) {
                    Some(other) if other != rack => {
                        bail!("--rack puts {machine} in both {other} and {rack}; give it one")
                    }
                    _ => {}
                }
            }
        }
        Ok(racks)
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        save(&dir.join(FILE), "RACK", &self.0)
    }

    /// The rack in which to install a worker: the one that is `given`, which is remembered, or else
    /// the one that was.
    pub fn settle(dir: &Path, machine: &str, given: Option<String>) -> Result<Option<String>> {
        let path = dir.join(FILE);
        let racks = remember(&path, "RACK", machine, given)?;
        match racks.get(machine) {
            None if !racks.is_empty() => {
                bail!("{} has racks for other machines; give {machine} its --rack", path.display())
            }
            rack => Ok(rack.cloned()),
        }
    }
}

/// The rate with which to install a worker, if it has one. It is remembered as a rack is.
pub fn settle_port_rate(
    dir: &Path,
    machine: &str,
    given: Option<String>,
) -> Result<Option<String>> {
    Ok(remember(&dir.join("ports.toml"), "RATE", machine, given)?.remove(machine))
}

fn save(path: &Path, what: &str, values: &BTreeMap<String, String>) -> Result<()> {
    Ok(write_durably(path, format!("# MACHINE = \"{what}\"\n{}", toml::to_string(values)?))?)
}

/// Adds what is `given` for a machine to a file, and returns all that is in it.
fn remember(
    path: &Path,
    what: &str,
    machine: &str,
    given: Option<String>,
) -> Result<BTreeMap<String, String>> {
    // Installers are often run for many machines at once.
    let lock = std::fs::File::open(path.with_file_name("."))?;
    lock.lock()?;
    let text = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let mut values: BTreeMap<_, _> =
        toml::from_str(&text).with_context(|| path.display().to_string())?;
    if let Some(value) = given {
        values.insert(machine.into(), value);
        save(path, what, &values)?;
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_has_one_rack_and_keeps_it() {
        let twice = Racks::parse(&["r1=a,b".into(), "r2=b".into()]).err().unwrap();
        assert_eq!(twice.to_string(), "--rack puts b in both r1 and r2; give it one");

        let dir = tempfile::tempdir().unwrap();
        let settle = |machine, given: Option<&str>| {
            Racks::settle(dir.path(), machine, given.map(String::from))
        };
        assert_eq!(settle("a", None).unwrap(), None);
        Racks::parse(&["r1=a,10.0.0.2".into()]).unwrap().save(dir.path()).unwrap();
        assert_eq!(settle("10.0.0.2", None).unwrap().unwrap(), "r1");
        assert!(settle("c", None).unwrap_err().to_string().ends_with("give c its --rack"));
        settle("c", Some("r2")).unwrap();
        assert_eq!(settle("c", None).unwrap().unwrap(), "r2");
    }
}
