//! Who may be at the other end of a connection.
//!
//! With a credential, both ends prove that the cluster's authority gave them a role. Without one
//! nobody proves anything, so plain text neither listens nor dials beyond loopback unless the
//! operator asked for that.

use crate::identity::word;
use crate::renewal::OwnCredential;
use crate::stream::{Peer, Transport};
use crate::tls::{Tls, explain};
use crate::{Certificate, Identity, Role, Stream, at};
use rustls::pki_types::ServerName;
use rustls::{CommonState, ServerConfig};
use sluice_protocol::Revocation;
use socket2::SockRef;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// How long a connection may stay anonymous. It allows for a few lost packets.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Every node of a large cluster calls a new leader at the same moment.
const BACKLOG: u32 = 4096;

/// The command line's choice of security.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SecurityArgs {
    /// The credential to use TLS with, made by `sluice credentials`
    // Gains encryption, and proof of who calls. It gains no speed: see `plaintext` for its cost. It
    // is off since the file must be issued first; without either flag a node keeps to loopback.
    // Give it to every node of a real cluster. See journal/credentials.md.
    #[arg(long, env = "SLUICE_CREDENTIAL", value_name = "FILE.pem")]
    pub credential: Option<PathBuf>,
    /// Without a credential, allow unencrypted and unauthenticated connections beyond loopback
    // Saves the credentials and a little time: `nightly` took 53.4 to 54.7 s against 54.7 to 56.4 s
    // with TLS (three runs each on 8 cores, before the data port left TLS for Noise). It is off
    // since nothing is then encrypted or authenticated. Turn it on only where all who can reach the
    // network are trusted. See journal/cost-of-tls.md.
    #[arg(long, env = "SLUICE_PLAINTEXT", value_parser = clap::builder::FalseyValueParser::new())]
    pub plaintext: bool,
}

impl SecurityArgs {
    /// Reads the credential, if one is named. It wins over `--plaintext`.
    pub fn load(&self) -> io::Result<Security> {
        match &self.credential {
            Some(path) => Security::load(path),
            None => Ok(Security::plaintext(self.plaintext)),
        }
    }
}

/// How this node makes and takes connections. Cheap to clone.
#[derive(Clone)]
pub struct Security(Mode);

#[derive(Clone)]
enum Mode {
    Tls(Arc<OwnCredential>),
    Plain { beyond_loopback: bool },
}

impl Security {
    /// Mutual TLS, with a credential from an [`Authority`](crate::Authority).
    pub fn load(pem: &Path) -> io::Result<Security> {
        Ok(Security(Mode::Tls(OwnCredential::load(pem)?)))
    }

    /// Reads the revocations that an earlier process stored in a node's folder, and stores further
    /// ones there.
    pub fn keep_revocations_in(&self, folder: &Path) -> io::Result<()> {
        self.tls().map_or(Ok(()), |own| own.revocations.keep_in(&folder.join("revoked")))
    }

    /// Stores the revocations again in each of those folders, since one may lack some.
    pub fn save_revocations(&self) {
        self.tls().filter(|_| !self.revoked().is_empty()).inspect(|own| own.revocations.save_all());
    }

    /// Refuses these credentials from now on, also on connections that are open. Returns whether
    /// any was new.
    pub fn revoke(&self, more: impl IntoIterator<Item = Revocation>) -> bool {
        self.tls().is_some_and(|own| own.revocations.add(more))
    }

    /// All that it refuses so.
    pub fn revoked(&self) -> Vec<Revocation> {
        self.tls().map(|own| own.revocations.all()).unwrap_or_default()
    }

    /// Whether a certificate that another scheduler was shown has expired or been revoked.
    pub fn refuses(&self, certificate: &Certificate) -> bool {
        self.tls().is_some_and(|own| own.revocations.check(certificate).is_err())
    }

    /// What to tell the holder, if this credential has expired or soon will.
    pub fn expiry_warning(&self) -> Option<String> {
        self.tls()?.expiry_warning()
    }

    /// When this credential expires, in seconds since 1970.
    pub fn expires_unix_s(&self) -> Option<u64> {
        Some(self.tls()?.current().serial.expires_unix_s())
    }

    /// No encryption and no authentication.
    pub fn plaintext(beyond_loopback: bool) -> Security {
        Security(Mode::Plain { beyond_loopback })
    }

    /// Whether connections use TLS.
    pub fn is_tls(&self) -> bool {
        self.tls().is_some()
    }

    /// Whom this node's credential names.
    pub fn identity(&self) -> Option<&Identity> {
        self.tls().map(|tls| &tls.identity)
    }

    /// Refuses an address at which plain text would be exposed without the operator's consent.
    pub fn check_listen(&self, address: SocketAddr) -> io::Result<()> {
        self.check_reach(address)
            .map_err(|error| at(format_args!("cannot listen on {address}"), error))
    }

    /// Listens at an address that [`check_listen`](Self::check_listen) allows, with a long backlog.
    /// It must be called within a runtime.
    pub fn listen(&self, address: SocketAddr) -> io::Result<TcpListener> {
        let listen = || {
            self.check_reach(address)?;
            let socket = socket_for(address)?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        listen().map_err(|error| at(format_args!("cannot listen on {address}"), error))
    }

    /// Opens a bare connection to `HOST:PORT`, for the data port, which has a handshake of its own.
    pub async fn dial(&self, address: &str) -> io::Result<TcpStream> {
        in_time(self.open(address, None)).await.map_err(|error| at(address, error))
    }

    /// The same, with a receive buffer of so many bytes. Only one that is set before the first packet opens the window at once.
    pub async fn dial_to_receive(&self, address: &str, buffer_bytes: u32) -> io::Result<TcpStream> {
        in_time(self.open(address, Some(buffer_bytes))).await.map_err(|error| at(address, error))
    }

    /// The callee's side of [`dial`](Self::dial).
    pub fn admit(&self, tcp: &TcpStream) -> io::Result<()> {
        self.check_reach(tcp.peer_addr()?)?;
        tcp.set_nodelay(true)
    }

    async fn open(&self, address: &str, buffer_bytes: Option<u32>) -> io::Result<TcpStream> {
        let candidates: Vec<_> = lookup_host(address).await?.collect();
        candidates.iter().try_for_each(|&candidate| self.check_reach(candidate))?;
        let tcp = connect_to_any(&candidates, buffer_bytes).await?;
        tcp.set_nodelay(true)?;
        Ok(tcp)
    }

    /// Calls `HOST:PORT`, which must prove to hold the role `expect`. The error's kind is
    /// `PermissionDenied` if a retry cannot help. If it is our credential that is refused, the
    /// first read says so.
    pub async fn connect(&self, address: &str, expect: Role) -> io::Result<Stream> {
        self.connect_over(self.open(address, None), address, expect).await
    }

    /// The same, over a socket that leads to that address in some other way.
    pub(crate) async fn connect_over(
        &self,
        socket: impl Future<Output = io::Result<TcpStream>>,
        address: &str,
        expect: Role,
    ) -> io::Result<Stream> {
        let call = async {
            let tcp = socket.await?;
            resend_promptly(&tcp);
            let Some(tls) = self.tls() else {
                return Ok(Stream(Transport::Plain(tcp)));
            };
            let host = ServerName::from(tcp.peer_addr()?.ip());
            let stream =
                TlsConnector::from(tls.current().caller.clone()).connect(host, tcp).await?;
            match peer(stream.get_ref().1)?.role {
                role if role == expect => Ok(secured(tls, stream.into())),
                role => Err(denied(format!("it is a {}, not a {}", word(role), word(expect)))),
            }
        };
        in_time(call).await.map_err(|error| at(address, error))
    }

    /// Answers a call, in bounded time and memory. The caller's identity is `None` in plain text.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<(Stream, Option<Identity>)> {
        self.answer(tcp, |tls| &tls.callee).await
    }

    /// The same for a web port, where a caller may also show no credential, and so have no
    /// identity.
    pub async fn accept_web(&self, tcp: TcpStream) -> io::Result<(Stream, Option<Identity>)> {
        self.answer(tcp, |tls| &tls.web).await
    }

    async fn answer(
        &self,
        tcp: TcpStream,
        config: fn(&Tls) -> &Arc<ServerConfig>,
    ) -> io::Result<(Stream, Option<Identity>)> {
        in_time(async {
            self.admit(&tcp)?;
            resend_promptly(&tcp);
            let Some(tls) = self.tls() else {
                return Ok((Stream(Transport::Plain(tcp)), None));
            };
            let stream = TlsAcceptor::from(config(&tls.current()).clone()).accept(tcp).await?;
            // The handshake has failed by now if a certificate is required and there is none.
            let connection = stream.get_ref().1;
            let identity = connection.peer_certificates().map(|_| peer(connection)).transpose()?;
            Ok((secured(tls, stream.into()), identity))
        })
        .await
    }

    fn tls(&self) -> Option<&OwnCredential> {
        match &self.0 {
            Mode::Tls(tls) => Some(tls),
            Mode::Plain { .. } => None,
        }
    }

    fn check_reach(&self, address: SocketAddr) -> io::Result<()> {
        match self.0 {
            Mode::Plain { beyond_loopback: false }
                if !address.ip().to_canonical().is_loopback() =>
            {
                Err(denied(
                    "beyond loopback, give --credential FILE.pem, or --plaintext to do without \
                     encryption",
                ))
            }
            _ => Ok(()),
        }
    }
}

/// Every caller speaks first, so the kernel is told to let the handshake's last acknowledgement go
/// with that.
async fn connect_to_any(
    candidates: &[SocketAddr],
    buffer_bytes: Option<u32>,
) -> io::Result<TcpStream> {
    let mut outcome = Err(io::Error::new(ErrorKind::InvalidInput, "the name has no address"));
    for &address in candidates {
        outcome = async {
            let socket = socket_for(address)?;
            SockRef::from(&socket).set_tcp_quickack(false)?;
            buffer_bytes.map_or(Ok(()), |bytes| socket.set_recv_buffer_size(bytes))?;
            socket.connect(address).await
        }
        .await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

async fn in_time<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let late = |_| {
        io::Error::new(ErrorKind::TimedOut, format!("no handshake within {HANDSHAKE_TIMEOUT:?}"))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(late)?.map_err(explain)
}

fn secured(own: &OwnCredential, stream: TlsStream<TcpStream>) -> Stream {
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let revocations = own.revocations.clone();
    let peer = certificate
        .and_then(Certificate::read)
        .map(|certificate| Peer { certificate, revocations });
    Stream(Transport::Tls(Box::new(stream), peer))
}

fn peer(connection: &CommonState) -> io::Result<Identity> {
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    certificate.and_then(Identity::of).ok_or_else(|| denied("its certificate names no role"))
}

fn denied(why: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, why.into())
}

/// Has TCP resend a lone packet at even intervals. They would otherwise double, and four losses in a
/// row would end a healthy node's session.
fn resend_promptly(tcp: &TcpStream) {
    // If this fails, the connection is only less hardy.
    _ = socket2::SockRef::from(tcp).set_tcp_thin_linear_timeouts(true);
}
