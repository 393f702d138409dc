//! Whether a credential still counts: it has not expired, and has not been revoked.
//!
//! This is checked in the handshake and again at every read and write, so it also ends connections
//! that are open. Schedulers learn of revocations from their log, and workers from the leader. Both
//! keep them in a file, so that a restart does not let a revoked scheduler back in.

use crate::at;
use rustls::CertificateError;
use sluice_protocol::Serial;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, RwLock};
use std::time::SystemTime;

/// The revoked credentials that this process knows of. It never forgets one.
#[derive(Debug, Default)]
pub(crate) struct Revocations {
    serials: RwLock<BTreeSet<Serial>>,
    /// Locked while it is written.
    file: OnceLock<Mutex<PathBuf>>,
}

impl Revocations {
    pub fn check(&self, serial: Serial) -> Result<(), CertificateError> {
        if self.serials.read().unwrap_or_else(PoisonError::into_inner).contains(&serial) {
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
                self.insert(String::from_utf8_lossy(&text).lines().flat_map(str::parse));
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(at(path.display(), error)),
        }
        self.file.get_or_init(|| Mutex::new(path.to_owned()));
        Ok(())
    }

    /// Takes effect at once. The file is written on another thread if one can be had, since the disk may be slow.
    pub fn add(self: &Arc<Self>, serials: impl IntoIterator<Item = Serial>) -> bool {
        let is_news = self.insert(serials);
        if is_news {
            let revocations = self.clone();
            let save = move || {
                if let Err(error) = revocations.save() {
                    tracing::warn!(%error, "cannot store the list of revoked credentials");
                }
            };
            if std::thread::Builder::new().spawn(save.clone()).is_err() {
                save();
            }
        }
        is_news
    }

    pub fn all(&self) -> Vec<Serial> {
        self.serials.read().unwrap_or_else(PoisonError::into_inner).iter().copied().collect()
    }

    /// Returns whether any was new.
    fn insert(&self, serials: impl IntoIterator<Item = Serial>) -> bool {
        let mut known = self.serials.write().unwrap_or_else(PoisonError::into_inner);
        let before = known.len();
        known.extend(serials);
        known.len() > before
    }

    fn save(&self) -> io::Result<()> {
        let Some(path) = self.file.get() else { return Ok(()) };
        let path = path.lock().unwrap_or_else(PoisonError::into_inner);
        let text = String::from_iter(self.all().iter().map(|serial| format!("{serial}\n")));
        let unfinished = path.with_extension("new");
        let mut file = File::create(&unfinished)?;
        file.write_all(text.as_bytes()).and_then(|()| file.sync_all())?;
        fs::rename(unfinished, &*path)
    }
}

/// The wall clock, in seconds since 1970.
pub(crate) fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
