//! Makes a cluster's credentials.
//!
//! A credential is one PEM file: the holder's certificate, the authority's certificate and the
//! holder's key. In that order, curl and similar tools accept it unchanged. Keys are ECDSA P-256,
//! which browsers accept too.
//!
//! The authority's folder also has a record of all that it has issued, from which they are listed
//! and renewed.

use crate::identity::{ISSUED, serial_of, word};
use crate::validity::{unix_ns, unix_s};
use crate::{Certificate, Identity, Role, at, sync_folder};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SanType,
};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use sluice_protocol::{Credential, Serial};
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

const KEY_FILE: &str = "authority.pem";
const CERTIFICATE_FILE: &str = "ca.pem";
const RECORD_FILE: &str = "issued.txt";
const REVOKING: &str = "revoking-";
const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

const DAY: Duration = Duration::from_secs(24 * 3600);
const YEAR: Duration = DAY.saturating_mul(365);
const MAX_LIFETIME: Duration = YEAR.saturating_mul(100);

/// How long the authority's `nth` credential lasts, unless the operator chooses.
///
/// An expired node stops work, so nodes' credentials last long, and those that are issued together end on
/// different days. The schedulers' end first, since those are the ones that monitoring sees.
fn default_lifetime(role: Role, nth: usize) -> Duration {
    let spread = DAY * (nth * 7 % 365) as u32;
    match role {
        Role::Client | Role::Operator => YEAR,
        Role::Scheduler => 10 * YEAR + spread,
        Role::Worker => 11 * YEAR + spread,
    }
}

/// The key that signs a cluster's credentials, and the folder that holds them.
pub struct Authority {
    dir: PathBuf,
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl Authority {
    /// Makes a new authority in `dir`, with `scheduler.pem`, `worker.pem` and `operator.pem`. The
    /// folder must be new or empty, or else the error's kind is `AlreadyExists`.
    pub fn create(dir: impl AsRef<Path>) -> io::Result<Authority> {
        let dir = dir.as_ref();
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(dir)
            .map_err(|e| at(dir.display(), e))?;
        for entry in fs::read_dir(dir).map_err(|e| at(dir.display(), e))? {
            let name = entry?.file_name();
            if name != "lost+found" {
                let problem = format!("it holds {}; name a new or empty folder", name.display());
                return Err(at(dir.display(), io::Error::new(ErrorKind::AlreadyExists, problem)));
            }
        }
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)?;
        let certificate = own_params().self_signed(&key).map_err(io::Error::other)?;
        write_new(&dir.join(KEY_FILE), &key.serialize_pem(), SECRET)?;
        write_new(&dir.join(CERTIFICATE_FILE), &certificate.pem(), PUBLIC)?;
        let authority = Authority::open(dir)?;
        let shared = [Role::Scheduler, Role::Worker, Role::Operator]
            .map(|role| Identity { role, name: word(role).to_owned() });
        authority.issue_all(&shared, None)?;
        // Any of the folders above it may be new too.
        let whole = dir.canonicalize().or_else(|_| std::path::absolute(dir))?;
        whole.ancestors().skip(1).try_for_each(sync_folder)?;
        Ok(authority)
    }

    /// Opens the authority that was made in `dir`.
    pub fn open(dir: impl AsRef<Path>) -> io::Result<Authority> {
        let dir = dir.as_ref().to_owned();
        let read =
            |name| fs::read_to_string(dir.join(name)).map_err(|e| at(dir.join(name).display(), e));
        let key = KeyPair::from_pem(&read(KEY_FILE)?)
            .map_err(|error| at(dir.join(KEY_FILE).display(), io::Error::other(error)))?;
        let certificate_pem = read(CERTIFICATE_FILE)?;
        let (certificate, public) =
            (authority_in(certificate_pem.as_bytes()), key.public_key_raw());
        if !certificate.is_some_and(|it| it.windows(public.len()).any(|bytes| bytes == public)) {
            let problem =
                format!("it is not the key of {CERTIFICATE_FILE}; put the right one there");
            return Err(at(dir.join(KEY_FILE).display(), io::Error::other(problem)));
        }
        Ok(Authority { dir, issuer: Issuer::new(own_params(), key), certificate_pem })
    }

    /// Whether the credential in this file is one of this authority, and so trusts only its nodes.
    pub fn has_issued(&self, credential: &Path) -> io::Result<bool> {
        let bundle = fs::read(credential).map_err(|error| at(credential.display(), error))?;
        Ok(authority_in(&bundle) == authority_in(self.certificate_pem.as_bytes()))
    }

    /// Issues one credential of the default lifetime.
    pub fn issue(&self, identity: &Identity) -> io::Result<PathBuf> {
        self.issue_all(std::slice::from_ref(identity), None)?;
        Ok(self.path_of(identity))
    }

    /// Writes credentials that only their owner can read. Each replaces the holder's earlier file,
    /// but copies of that stay valid until they expire or are revoked. Without a `lifetime`, a user's
    /// lasts for a year, and a node's for over ten.
    pub fn issue_all(&self, holders: &[Identity], lifetime: Option<Duration>) -> io::Result<()> {
        if let Some(Identity { name, .. }) = holders.iter().find(|it| !it.is_well_named()) {
            let advice = "use 1 to 64 ASCII letters, digits, '.', '_', '-' or '@'";
            let problem = format!("{name:?} is not a name: {advice}");
            return Err(io::Error::new(ErrorKind::InvalidInput, problem));
        }
        let earlier = self.issued().map_or(0, |all| all.len());
        let issued = Vec::from_iter(holders.iter().zip(earlier..).map(|(holder, nth)| {
            let lifetime = lifetime.unwrap_or_else(|| default_lifetime(holder.role, nth));
            let expires_unix_s = u128::from(unix_s() + lifetime.min(MAX_LIFETIME).as_secs());
            (holder, Serial(expires_unix_s << 64 | u128::from(rand::random::<u64>())))
        }));
        // The record comes first, so that no credential exists which is not listed.
        self.record(&issued).map_err(|error| at(self.dir.join(RECORD_FILE).display(), error))?;
        for (holder, serial) in issued {
            let bundle = self.sign(holder, serial).map_err(io::Error::other)?;
            // A node may be reading the file, so it is replaced in one step.
            let unfinished = self.dir.join(format!(".{serial}"));
            let write = || {
                write_new(&unfinished, &bundle, SECRET)?;
                fs::rename(&unfinished, self.path_of(holder))
            };
            write().map_err(|error| at(self.path_of(holder).display(), error))?;
        }
        sync_folder(&self.dir)
    }

    /// Where a holder's latest credential is.
    pub fn path_of(&self, holder: &Identity) -> PathBuf {
        self.dir.join(holder.label() + ".pem")
    }

    /// Where it is instead while its revocation has no answer.
    pub fn path_while_revoking(&self, holder: &Identity) -> PathBuf {
        self.dir.join(format!("{REVOKING}{}.pem", holder.label()))
    }

    /// Every credential that this authority has issued, oldest first.
    pub fn issued(&self) -> io::Result<Vec<Credential>> {
        Authority::issued_in(&self.dir)
    }

    /// The names of the files in `dir` that hold what an authority has written there. Its record is the
    /// last. Its key is not needed.
    pub fn own_files_in(dir: &Path) -> io::Result<Vec<String>> {
        let read = |name: &str| fs::read(dir.join(name)).unwrap_or_default();
        let issued = Authority::issued_in(dir)?;
        let is_issued = |name: &String| {
            let certificate = CertificateDer::from_pem_slice(&read(name)).ok();
            let serial = certificate.and_then(|certificate| serial_of(&certificate));
            issued.iter().any(|credential| Some(credential.serial) == serial)
        };
        let holders = issued.iter().map(|one| Identity { role: one.role, name: one.name.clone() });
        let names = holders.map(|holder| holder.label() + ".pem");
        let names = names.flat_map(|name| [format!("{REVOKING}{name}"), name]);
        let mut own = Vec::from_iter(names.filter(is_issued));
        // Each credential has the authority's certificate in it.
        let certificate = authority_in(&read(CERTIFICATE_FILE));
        if own.first().is_some_and(|name| authority_in(&read(name)) == certificate) {
            own.extend(Authority::open(dir).is_ok().then(|| KEY_FILE.into()));
            own.extend([CERTIFICATE_FILE, RECORD_FILE].map(String::from));
        }
        Ok(own)
    }

    fn issued_in(dir: &Path) -> io::Result<Vec<Credential>> {
        let path = dir.join(RECORD_FILE);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.map_err(|error| at(path.display(), error))?,
        };
        let damaged = |line| io::Error::other(format!("{}: cannot read `{line}`", path.display()));
        let lines = without_fragment(&text).lines();
        lines.map(|line| parse_record(line).ok_or_else(|| damaged(line))).collect()
    }

    fn record(&self, issued: &[(&Identity, Serial)]) -> io::Result<()> {
        let lines = issued.iter().map(|(holder, serial)| format!("{serial} {}\n", holder.uri()));
        let path = self.dir.join(RECORD_FILE);
        let mut file = OpenOptions::new().create(true).read(true).append(true).open(path)?;
        // Another command may be adding its lines. Nothing is cut where files cannot be locked.
        let is_alone = file.lock().is_ok();
        let text = io::read_to_string(&file)?;
        let whole = if is_alone { without_fragment(&text) } else { &text };
        let cut =
            |file: &fs::File| if is_alone { file.set_len(whole.len() as u64) } else { Ok(()) };
        if whole.len() < text.len() {
            cut(&file)?;
        }
        let start = if whole.is_empty() || whole.ends_with('\n') { "" } else { "\n" };
        let added = format!("{start}{}", String::from_iter(lines));
        file.write_all(added.as_bytes()).inspect_err(|_| _ = cut(&file))?;
        file.sync_all()
    }

    fn sign(&self, identity: &Identity, serial: Serial) -> Result<String, rcgen::Error> {
        let mut params = named(word(identity.role));
        params.serial_number = Some(serial.0.to_be_bytes().to_vec().into());
        params.not_after =
            rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(serial.expires_unix_s());
        params.subject_alt_names.push(SanType::URI(identity.uri().try_into()?));
        params.subject_alt_names.push(SanType::URI(format!("{ISSUED}{:x}", unix_ns()).try_into()?));
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if matches!(identity.role, Role::Scheduler | Role::Worker) {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        if identity.role == Role::Scheduler {
            // Nodes ignore host names. This one lets a browser check the web port through a tunnel.
            params.subject_alt_names.push(SanType::DnsName("localhost".try_into()?));
        }
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = params.signed_by(&key, &self.issuer)?;
        Ok([certificate.pem().as_str(), &self.certificate_pem, &key.serialize_pem()].concat())
    }
}

fn parse_record(line: &str) -> Option<Credential> {
    let (serial, uri) = line.split_once(' ')?;
    let Identity { role, name } = Identity::from_uri(uri)?;
    Some(Credential { serial: serial.parse().ok()?, role, name })
}

/// The record without the beginning of a line, which a failed write may have left. No credential was
/// made for that. Zeros are damage of another kind, and stay.
fn without_fragment(text: &str) -> &str {
    let (whole, last) = text.split_at(text.rfind('\n').map_or(0, |at| at + 1));
    if parse_record(last).is_none() && !last.contains('\0') { whole } else { text }
}

/// What the credential in a file says of itself.
pub fn describe_credential(path: &Path) -> io::Result<Certificate> {
    let bundle = fs::read(path).map_err(|error| at(path.display(), error))?;
    let first = CertificateDer::from_pem_slice(&bundle).ok();
    let certificate = first.as_ref().and_then(Certificate::read);
    certificate.ok_or_else(|| at(path.display(), io::Error::other("not a credential")))
}

/// The authority's certificate, which is the last in a credential.
pub(crate) fn authority_in(pem: &[u8]) -> Option<CertificateDer<'static>> {
    CertificateDer::pem_slice_iter(pem).map_while(Result::ok).last()
}

fn own_params() -> CertificateParams {
    let mut params = named("Sluice");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages.push(KeyUsagePurpose::KeyCertSign);
    params
}

fn named(common_name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params
}

fn create(path: &Path, mode: u32) -> io::Result<fs::File> {
    OpenOptions::new().write(true).create_new(true).mode(mode).open(path)
}

fn write_new(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let write = || {
        let mut file = create(path, mode)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    write().map_err(|error| at(path.display(), error))
}
