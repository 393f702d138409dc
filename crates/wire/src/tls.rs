//! TLS 1.3, set up for the moment when every node calls a new leader: one key share, one small
//! certificate each way and no tickets, so that every flight of a handshake fits one packet.

use crate::Certificate;
use crate::Identity;
use crate::identity::serial_of;
use crate::validity::Revocations;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{AlertDescription, CertificateError, DistinguishedName};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use sluice_protocol::Serial;
use std::error::Error;
use std::io::{self, ErrorKind};
use std::sync::Arc;

/// A credential, ready for use.
pub(crate) struct Tls {
    pub identity: Identity,
    pub serial: Serial,
    pub caller: Arc<ClientConfig>,
    pub callee: Arc<ServerConfig>,
    pub web: Arc<ServerConfig>,
}

impl Tls {
    pub fn from_bundle(pem: &[u8], revocations: &Arc<Revocations>) -> Result<Tls, Box<dyn Error>> {
        let certificates = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
        let [own, authority] =
            <[_; 2]>::try_from(certificates).map_err(|_| "it needs two certificates")?;
        let key = PrivateKeyDer::from_pem_slice(pem)?;
        let identity = Identity::of(&own).ok_or("its certificate names no role")?;
        let serial = serial_of(&own).ok_or("its certificate has no serial number")?;
        let unrevoked = |usual| Arc::new(Unrevoked { usual, revocations: revocations.clone() });
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key shares, which would not fit our flights"
        )]
        let usual = ring::default_provider();
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..usual.clone()
        });

        let any_host = AnyHost {
            roots: roots.clone(),
            revocations: revocations.clone(),
            algorithms: provider.signature_verification_algorithms,
        };
        let mut caller = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(any_host))
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        caller.resumption = Resumption::disabled();

        let members = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut callee = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(unrevoked(
                members.clone().clear_root_hint_subjects().build()?,
            ))
            .with_single_cert(vec![own.clone()], key.clone_key())?;
        callee.send_tls13_tickets = 0;

        let web = ServerConfig::builder_with_provider(Arc::new(usual))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(unrevoked(members.allow_unauthenticated().build()?))
            .with_single_cert(vec![own], key)?;
        Ok(Tls {
            identity,
            serial,
            caller: Arc::new(caller),
            callee: Arc::new(callee),
            web: Arc::new(web),
        })
    }
}

/// Turns the TLS errors that no retry can cure into `PermissionDenied`, with advice. A node whose own
/// credential has ended is as one that is down: it says nothing against ours.
pub(crate) fn explain(error: io::Error) -> io::Error {
    use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage};
    let cause = error.get_ref().and_then(|inner| inner.downcast_ref());
    let kind = match cause {
        Some(InvalidCertificate(CertificateError::Expired | CertificateError::Revoked)) => {
            ErrorKind::ConnectionRefused
        }
        _ => ErrorKind::PermissionDenied,
    };
    let advice = match cause {
        Some(InvalidCertificate(CertificateError::Revoked)) => "its credential is revoked",
        Some(InvalidCertificate(CertificateError::Expired)) => {
            "its credential has expired, or the clock here is wrong"
        }
        Some(AlertReceived(AlertDescription::CertificateRevoked)) => {
            "our credential is revoked; ask an operator for a new one"
        }
        Some(AlertReceived(AlertDescription::CertificateExpired)) => {
            "our credential has expired; an operator can renew it"
        }
        Some(InvalidCertificate(_)) => "its credential is not one that this cluster gave a node",
        Some(AlertReceived(_)) => "it refused our credential; use one that its cluster issued",
        Some(InvalidMessage(rustls::InvalidMessage::InvalidContentType)) => {
            "it does not speak TLS; give both ends --credential, or neither"
        }
        _ => return error,
    };
    io::Error::new(kind, format!("{advice} ({error})"))
}

fn check_valid(
    revocations: &Revocations,
    certificate: &CertificateDer,
) -> Result<(), rustls::Error> {
    Ok(revocations.check(&Certificate::read(certificate).ok_or(CertificateError::BadEncoding)?)?)
}

/// A credential is good from the moment that it is issued, but a certificate must name a start, and
/// ours name 1975. A clock that has fallen back to before that must not refuse them all.
fn not_too_early(now: UnixTime) -> UnixTime {
    const YEAR_2000: std::time::Duration = std::time::Duration::from_secs(946_684_800);
    now.max(UnixTime::since_unix_epoch(YEAR_2000))
}

/// Refuses a revoked caller within the handshake, so that it is told why.
#[derive(Debug)]
struct Unrevoked {
    usual: Arc<dyn ClientCertVerifier>,
    revocations: Arc<Revocations>,
}

impl ClientCertVerifier for Unrevoked {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        check_valid(&self.revocations, certificate)?;
        self.usual.verify_client_cert(certificate, intermediates, not_too_early(now))
    }

    fn client_auth_mandatory(&self) -> bool {
        self.usual.client_auth_mandatory()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.usual.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

/// Checks all that the usual verifier does, except the host name: machines change their
/// addresses, and what matters is the role, which [`Security::connect`](crate::Security::connect)
/// checks.
#[derive(Debug)]
struct AnyHost {
    roots: Arc<RootCertStore>,
    revocations: Arc<Revocations>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for AnyHost {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _intermediates: &[CertificateDer],
        _host: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        check_valid(&self.revocations, certificate)?;
        let certificate = ParsedCertificate::try_from(certificate)?;
        verify_server_cert_signed_by_trust_anchor(
            &certificate,
            &self.roots,
            &[],
            not_too_early(now),
            self.algorithms.all,
        )?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}
