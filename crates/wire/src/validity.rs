//! Whether a credential still counts: it has not expired, and has not been revoked.
//!
//! This is checked in the handshake and again at every read and write, so it also ends connections
//! that are open. Schedulers learn of revocations from their log, and workers from the leader. Both
//! keep them in a file, so that a restart does not let a revoked scheduler back in.

use crate::{Certificate, Identity, at};
use rustls::CertificateError;
use sluice_protocol::{Revocation, RevokedHolder};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Bound::{Excluded, Unbounded};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::SystemTime;

/// The revoked credentials that this process knows of. It never forgets one.
#[derive(Debug, Default)]
pub(crate) struct Revocations {
    known: RwLock<BTreeSet<Revocation>>,
    /// One on each of the node's disks. Each is locked while it is written.
    files: RwLock<BTreeMap<PathBuf, Arc<Mutex<()>>>>,
}

impl Revocations {
    pub fn check(&self, certificate: &Certificate) -> Result<(), CertificateError> {
        let Certificate { holder: Identity { role, name }, serial, issued_ns } = certificate;
        let known = self.known.read().unwrap_or_else(PoisonError::into_inner);
        // Any revocation of its holder that came after its issue sorts right behind this.
        let at_issue =
            RevokedHolder { role: *role, name: name.clone(), issued_before_ns: *issued_ns };
        let next = known.range((Excluded(Revocation::Holder(at_issue)), Unbounded)).next();
        if known.contains(&Revocation::Serial(*serial))
            || matches!(next, Some(Revocation::Holder(next)) if (&next.role, &next.name) == (role, name))
        {
            Err(CertificateError::Revoked)
        } else if unix_s() > serial.expires_unix_s() {
            Err(CertificateError::Expired)
        } else {
            Ok(())
        }
    }

    /// Reads the file, if there is one, and keeps it up to date from now on.
    pub fn keep_in(&self, path: &Path) -> io::Result<()> {
        match fs::read(path) {
            Ok(text) => {
                self.insert(String::from_utf8_lossy(&text).lines().filter_map(from_line));
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(at(path.display(), error)),
        }
        let mut files = self.files.write().unwrap_or_else(PoisonError::into_inner);
        files.entry(path.to_owned()).or_default();
        Ok(())
    }

    /// Takes effect at once.
    pub fn add(self: &Arc<Self>, more: impl IntoIterator<Item = Revocation>) -> bool {
        let is_news = self.insert(more);
        if is_news {
            self.save_all();
        }
        is_news
    }

    /// Each file is written on a thread of its own if one can be had, since its disk may be slow.
    pub fn save_all(self: &Arc<Self>) {
        let files = self.files.read().unwrap_or_else(PoisonError::into_inner).clone();
        for (path, writing) in files {
            let revocations = self.clone();
            let save = move || {
                let _writing = writing.lock();
                if let Err(error) = revocations.save(&path) {
                    tracing::warn!(%error, "cannot store the list of revoked credentials");
                }
            };
            if std::thread::Builder::new().spawn(save.clone()).is_err() {
                save();
            }
        }
    }

    pub fn all(&self) -> Vec<Revocation> {
        self.known.read().unwrap_or_else(PoisonError::into_inner).iter().cloned().collect()
    }

    /// Returns whether any was new.
    fn insert(&self, more: impl IntoIterator<Item = Revocation>) -> bool {
        let mut more = more.into_iter().peekable();
        // Every connection reads the list, and most changes of the log revoke nothing.
        if more.peek().is_none() {
            return false;
        }
        let mut known = self.known.write().unwrap_or_else(PoisonError::into_inner);
        let before = known.len();
        known.extend(more);
        known.len() > before
    }

    fn save(&self, path: &Path) -> io::Result<()> {
        let text = String::from_iter(self.all().iter().map(to_line));
        let unfinished = path.with_extension("new");
        let mut file = File::create(&unfinished)?;
        file.write_all(text.as_bytes()).and_then(|()| file.sync_all())?;
        fs::rename(unfinished, path)
    }
}

fn to_line(revocation: &Revocation) -> String {
    match revocation.clone() {
        Revocation::Serial(serial) => format!("{serial}\n"),
        Revocation::Holder(RevokedHolder { role, name, issued_before_ns }) => {
            format!("{} {issued_before_ns}\n", Identity { role, name }.uri())
        }
    }
}

fn from_line(line: &str) -> Option<Revocation> {
    let Some((uri, time)) = line.split_once(' ') else {
        return line.parse().ok().map(Revocation::Serial);
    };
    let (Identity { role, name }, issued_before_ns) =
        (Identity::from_uri(uri)?, time.parse().ok()?);
    Some(Revocation::Holder(RevokedHolder { role, name, issued_before_ns }))
}

/// The wall clock, in nanoseconds since 1970.
pub fn unix_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// The wall clock, in seconds since 1970.
pub(crate) fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
