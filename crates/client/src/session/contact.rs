//! Where a cluster is and how to be let in: the contents of a `client.toml`.

use crate::error::{Error, Result, at};
use serde::{Deserialize, Serialize};
use sluice_wire::Security;
use std::path::{Path, PathBuf};

/// How to reach a cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contact {
    /// The schedulers, each as `host:port`.
    pub schedulers: Vec<String>,
    /// The client's credential. In a file, it may be relative to that file's folder.
    pub credential: Option<PathBuf>,
    /// Whether to go without TLS even beyond loopback, if there is no credential.
    // Off by default: see --plaintext in crates/sluice/src/global.rs, and journal/cost-of-tls.md.
    #[serde(default)]
    pub plaintext: bool,
}

impl Contact {
    /// The file's name.
    pub const FILE: &str = "client.toml";

    /// Reads what a user gave: addresses with commas between them, or the path of a folder.
    pub fn parse(text: &str) -> Result<Contact> {
        let has_port = |address: &str| {
            address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
        };
        let schedulers: Vec<String> =
            text.split(',').map(|address| address.trim().to_owned()).collect();
        if Path::new(text).exists() {
            Contact::read(text.as_ref())
        } else if schedulers.iter().all(|address| has_port(address)) {
            Ok(Contact { schedulers, ..Contact::default() })
        } else {
            Err(Error::Local(format!(
                "the cluster `{text}` is neither a folder with a {} nor a list such as \
                 host1:7400,host2:7400",
                Contact::FILE
            )))
        }
    }

    /// Reads a `client.toml`, given by its own path or its folder's.
    pub fn read(path: &Path) -> Result<Contact> {
        let file = if path.is_dir() { path.join(Contact::FILE) } else { path.to_owned() };
        let text = std::fs::read_to_string(&file).map_err(at(&file))?;
        let mut contact: Contact = toml::from_str(&text)
            .map_err(|error| Error::Local(format!("{}: {error}", file.display())))?;
        contact.credential =
            contact.credential.map(|credential| file.with_file_name("").join(credential));
        Ok(contact)
    }

    pub(crate) fn security(&self) -> Result<Security> {
        match &self.credential {
            Some(path) => Security::load(path).map_err(|error| Error::Local(error.to_string())),
            None => Ok(Security::plaintext(self.plaintext)),
        }
    }
}
