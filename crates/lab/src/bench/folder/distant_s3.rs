//! A real S3 server on loopback, SeaweedFS, behind a proxy that delays and counts each request.

use anyhow::{Context, Result, ensure};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const DELAY: Duration = Duration::from_millis(40);
/// What one connection to Amazon's S3 gives.
const BYTES_PER_S: f64 = 80e6;
const START_TIMEOUT: Duration = Duration::from_secs(120);

pub struct DistantS3 {
    server: Child,
    ports: Vec<u16>,
    proxy_port: u16,
    traffic: Arc<Traffic>,
}

#[derive(Default)]
struct Traffic {
    requests: AtomicU64,
    fetched_bytes: AtomicU64,
}

impl DistantS3 {
    /// Starts it in an empty folder, with the bucket `lab`.
    pub fn start(folder: &Path) -> Result<DistantS3> {
        let weed = crate::program("python/bin/weed").context("`make setup` installs SeaweedFS")?;
        let free =
            (0..8).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
        let ports = free.into_iter().map(|free| Ok(free.local_addr()?.port()));
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let services = ["s3", "master", "volume", "filer"];
        let flags =
            services.iter().flat_map(|name| [format!("{name}.port"), format!("{name}.port.grpc")]);
        let server = Command::new(weed)
            .args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3"])
            .args(["-master.telemetry=false", "-master.peers=none", "-volume.minFreeSpace=0"])
            .args(["-master.volumeSizeLimitMB=1024", "-volume.max=64"])
            .args(["-s3.port.iceberg=0", "-s3.port.lance=0"])
            .args(flags.zip(&ports).map(|(flag, port)| format!("-{flag}={port}")))
            .env_clear()
            .current_dir(folder)
            .stderr(Stdio::null())
            .spawn()?;
        let proxy = TcpListener::bind("127.0.0.1:0")?;
        let s3 = DistantS3 {
            server,
            ports,
            proxy_port: proxy.local_addr()?.port(),
            traffic: Arc::default(),
        };
        let began = Instant::now();
        while s3.curl(&["-X", "PUT"], "").is_err() {
            ensure!(began.elapsed() < START_TIMEOUT, "SeaweedFS has not started");
            std::thread::sleep(Duration::from_millis(200));
        }
        let (port, traffic) = (s3.ports[0], s3.traffic.clone());
        std::thread::spawn(move || {
            proxy.incoming().flatten().for_each(|client| _ = serve(client, port, &traffic))
        });
        Ok(s3)
    }

    fn curl(&self, options: &[&str], key: &str) -> Result<()> {
        let url = format!("http://127.0.0.1:{}/lab/{key}", self.ports[0]);
        let done = Command::new("curl").arg("-sf").args(options).arg(&url).output()?;
        ensure!(done.status.success(), "{url} cannot be written");
        Ok(())
    }

    /// Uploads a file, without the delay.
    pub fn put(&self, file: &Path, key: &str) -> Result<()> {
        self.curl(&["-T", &file.to_string_lossy()], key)
    }

    /// The variables by which a program reaches it, and nothing else.
    pub fn settings(&self) -> Vec<String> {
        let fixed = [
            "AWS_ACCESS_KEY_ID=lab",
            "AWS_SECRET_ACCESS_KEY=lab",
            "AWS_METADATA_ENDPOINT=http://127.0.0.1:1",
        ];
        let endpoint = format!("http://127.0.0.1:{}", self.proxy_port);
        let endpoints =
            ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"].map(|name| format!("{name}={endpoint}"));
        fixed.map(String::from).into_iter().chain(endpoints).collect()
    }

    /// The requests since the last call, and the bytes of their answers.
    pub fn take_traffic(&self) -> (u64, u64) {
        (self.traffic.requests.swap(0, Relaxed), self.traffic.fetched_bytes.swap(0, Relaxed))
    }
}

fn serve(client: TcpStream, port: u16, traffic: &Arc<Traffic>) -> std::io::Result<()> {
    let server = TcpStream::connect(("127.0.0.1", port))?;
    [&client, &server].iter().try_for_each(|end| end.set_nodelay(true))?;
    for (mut from, mut to, is_answer) in
        [(client.try_clone()?, server.try_clone()?, false), (server, client, true)]
    {
        let traffic = traffic.clone();
        std::thread::spawn(move || {
            let mut buffer = vec![0; 1 << 18];
            while let Ok(count @ 1..) = from.read(&mut buffer) {
                let began = Instant::now();
                let piece = &buffer[..count];
                if is_answer {
                    traffic.fetched_bytes.fetch_add(count as u64, Relaxed);
                } else if ["GET /", "HEAD /", "PUT /", "POST /", "DELETE /"]
                    .iter()
                    .any(|start| piece.starts_with(start.as_bytes()))
                {
                    traffic.requests.fetch_add(1, Relaxed);
                    std::thread::sleep(DELAY);
                }
                if to.write_all(piece).is_err() {
                    break;
                }
                std::thread::sleep(
                    Duration::from_secs_f64(count as f64 / BYTES_PER_S)
                        .saturating_sub(began.elapsed()),
                );
            }
            _ = to.shutdown(Shutdown::Write);
        });
    }
    Ok(())
}

impl Drop for DistantS3 {
    fn drop(&mut self) {
        _ = self.server.kill().and_then(|()| self.server.wait());
        // It puts its sockets in /tmp, whatever it is told.
        for entry in std::fs::read_dir("/tmp").into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with("seaweedfs-")
                && self.ports.iter().any(|port| name.ends_with(&format!("-{port}.sock")))
            {
                _ = std::fs::remove_file(entry.path());
            }
        }
    }
}
