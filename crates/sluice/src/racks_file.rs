//! `racks.toml` in a cluster's folder: the rack of each machine. It is kept there so that an
//! installer which is run again gives a machine the same rack.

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
        let text = format!("# MACHINE = \"RACK\"\n{}", toml::to_string(&self.0)?);
        Ok(write_durably(&dir.join(FILE), text)?)
    }

    /// The rack in which to install a worker: the one that is `given`, which is remembered, or else
    /// the one that was.
    pub fn settle(dir: &Path, machine: &str, given: Option<String>) -> Result<Option<String>> {
        // Installers are often run for many machines at once.
        let lock = std::fs::File::open(dir)?;
        lock.lock()?;
        let path = dir.join(FILE);
        let text = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut racks = Racks(toml::from_str(&text).with_context(|| path.display().to_string())?);
        if let Some(rack) = given {
            racks.0.insert(machine.into(), rack);
            racks.save(dir)?;
        }
        match racks.0.get(machine) {
            None if !racks.0.is_empty() => {
                bail!("{} has racks for other machines; give {machine} its --rack", path.display())
            }
            rack => Ok(rack.cloned()),
        }
    }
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
