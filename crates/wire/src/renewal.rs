//! A credential is renewed by replacing its file. The process notices that, and uses the new one
//! for new connections.

use crate::authority::authority_in;
use crate::tls::Tls;
use crate::validity::{Revocations, unix_s};
use crate::{Identity, at};
use rustls::pki_types::CertificateDer;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;
use std::{fs, thread};

const CHECK_EVERY: Duration = Duration::from_secs(2);
const DAY_S: u64 = 24 * 3600;
const WARN_BEFORE_S: u64 = 30 * DAY_S;

/// This process's own credential.
pub(crate) struct OwnCredential {
    pub identity: Identity,
    pub revocations: Arc<Revocations>,
    path: PathBuf,
    authority: Option<CertificateDer<'static>>,
    current: Mutex<Arc<Tls>>,
}

impl OwnCredential {
    /// Reads the file, and starts a thread that watches it for as long as the credential is in use.
    pub fn load(path: &Path) -> io::Result<Arc<OwnCredential>> {
        let bundle = fs::read(path).map_err(|error| at(path.display(), error))?;
        let revocations = Arc::default();
        let tls = Tls::from_bundle(&bundle, &revocations).map_err(|error| {
            let problem = format!("not a credential ({error}); `sluice credentials` makes them");
            at(path.display(), io::Error::new(ErrorKind::InvalidData, problem))
        })?;
        let own = Arc::new(OwnCredential {
            identity: tls.identity.clone(),
            revocations,
            path: path.to_owned(),
            authority: authority_in(&bundle),
            current: Mutex::new(Arc::new(tls)),
        });
        let watched = Arc::downgrade(&own);
        // A pipe can be read only once.
        if path.is_file() {
            thread::Builder::new().name("credential".into()).spawn(|| watch(watched, bundle))?;
        }
        Ok(own)
    }

    pub fn current(&self) -> Arc<Tls> {
        self.current.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn expiry_warning(&self) -> Option<String> {
        let when = match self.current().serial.expires_unix_s().checked_sub(unix_s()) {
            Some(WARN_BEFORE_S..) => return None,
            Some(left_s) => format!("expires in {:.1} days", left_s as f64 / DAY_S as f64),
            None => "has expired".into(),
        };
        Some(format!("{} {when}; `sluice credentials renew` makes a new one", self.path.display()))
    }

    fn replace(&self, bundle: &[u8]) {
        let path = self.path.display();
        match Tls::from_bundle(bundle, &self.revocations) {
            Ok(_) if authority_in(bundle) != self.authority => {
                tracing::warn!(%path, "the new credential is of another authority; restart to use it")
            }
            Ok(tls) if tls.identity == self.identity => {
                tracing::info!(%path, serial = %tls.serial, "the credential is renewed");
                *self.current.lock().unwrap_or_else(PoisonError::into_inner) = Arc::new(tls);
            }
            Ok(_) => tracing::warn!(%path, "the new credential is another's; restart to use it"),
            Err(error) => tracing::warn!(%path, %error, "not a credential; the last one is kept"),
        }
    }
}

fn watch(own: Weak<OwnCredential>, mut last_read: Vec<u8>) {
    let mut next_warning_s = 0;
    loop {
        thread::sleep(CHECK_EVERY);
        let Some(own) = own.upgrade() else { return };
        if let Ok(bundle) = fs::read(&own.path)
            && bundle != last_read
        {
            own.replace(&bundle);
            last_read = bundle;
        }
        if unix_s() >= next_warning_s
            && let Some(warning) = own.expiry_warning()
        {
            tracing::warn!("{warning}");
            next_warning_s = unix_s() + DAY_S;
        }
    }
}
