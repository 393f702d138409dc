//! Who holds a credential. A certificate says so in one alternative name, the URI
//! `sluice:ROLE/NAME`. Another, `issued:TIME`, says when it was issued.

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use sluice_protocol::{Credential, Role, Serial};

/// Keeps a certificate, and so every flight of a handshake, within one packet.
const MAX_NAME_BYTES: usize = 64;

/// Begins the URI that gives the time of issue, in nanoseconds since 1970 and in hexadecimal. The
/// certificate's own start is long past, so that a node whose clock is late accepts it.
pub(crate) const ISSUED: &str = "issued:";

/// What a credential's certificate says, and so all that a revocation can go by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Certificate {
    /// Whom it names.
    pub holder: Identity,
    /// What tells it from all others.
    pub serial: Serial,
    /// When it was issued. Those of earlier releases do not say, and count as issued in 1970.
    pub issued_ns: u64,
}

impl Certificate {
    /// The caller must verify the certificate too.
    pub(crate) fn read(certificate: &CertificateDer) -> Option<Certificate> {
        let (holder, serial) = (Identity::of(certificate)?, serial_of(certificate)?);
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let issued = certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(ISSUED));
        let issued_ns = u64::from_str_radix(issued.unwrap_or("0"), 16).ok()?;
        Some(Certificate { holder, serial, issued_ns })
    }
}

/// The holder of a credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// What it may do.
    pub role: Role,
    /// A user, or a node.
    pub name: String,
}

/// Whether a credential can be issued to this name.
pub fn is_holders_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-@".contains(&byte))
}

impl Identity {
    /// Whether this is `scheduler.pem`, `worker.pem` or `operator.pem`, whose holders may give
    /// themselves any name.
    pub fn is_shared(&self) -> bool {
        self.role != Role::Client && self.name == word(self.role)
    }

    /// What its file is called, without `.pem`.
    pub fn label(&self) -> String {
        let (role, name) = (word(self.role), &self.name);
        let says_role = self.role != Role::Client && name.starts_with(&format!("{role}-"));
        if self.is_shared() || says_role { name.clone() } else { format!("{role}-{name}") }
    }

    /// Whether the name is safe in a URI, in a file name and in a log.
    pub(crate) fn is_well_named(&self) -> bool {
        is_holders_name(&self.name)
    }

    pub(crate) fn uri(&self) -> String {
        format!("sluice:{}/{}", word(self.role), self.name)
    }

    /// What a certificate claims. The caller must have verified it.
    pub(crate) fn of(certificate: &CertificateDer) -> Option<Identity> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        certificate.valid_uri_names().find_map(Identity::from_uri)
    }

    pub(crate) fn from_uri(uri: &str) -> Option<Identity> {
        let (claimed, name) = uri.strip_prefix("sluice:")?.split_once('/')?;
        let roles = [Role::Scheduler, Role::Worker, Role::Operator, Role::Client];
        let role = roles.into_iter().find(|&role| word(role) == claimed)?;
        Some(Identity { role, name: name.to_owned() }).filter(Identity::is_well_named)
    }
}

impl From<Certificate> for Credential {
    fn from(
        Certificate { holder: Identity { role, name }, serial, .. }: Certificate,
    ) -> Credential {
        Credential { serial, role, name }
    }
}

impl From<&Credential> for Identity {
    fn from(Credential { role, name, .. }: &Credential) -> Identity {
        Identity { role: *role, name: name.clone() }
    }
}

/// A certificate from before credentials expired has a longer number, and never expires.
pub(crate) fn serial_of(certificate: &CertificateDer) -> Option<Serial> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let bytes = certificate.serial();
    let number = bytes.iter().fold(0, |number: u128, byte| number << 8 | u128::from(*byte));
    Some(Serial(if bytes.len() > size_of::<u128>() { number | u128::MAX << 64 } else { number }))
}

pub(crate) fn word(role: Role) -> &'static str {
    match role {
        Role::Scheduler => "scheduler",
        Role::Worker => "worker",
        Role::Operator => "operator",
        Role::Client => "client",
    }
}
