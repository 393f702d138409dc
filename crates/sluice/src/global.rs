//! The options that every command takes, before or after its name.

use anyhow::{Context, Result};
use clap::builder::FalseyValueParser;
use clap::{Args, ValueEnum};
use sluice_client::{Client, Contact};
use sluice_protocol::units::parse_duration;
use std::io::{IsTerminal, stderr};
use std::path::PathBuf;
use std::time::Duration;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::format::{Writer, debug_fn};

#[derive(Args, Clone)]
#[command(next_help_heading = "Global options")]
pub struct Global {
    /// The schedulers' addresses, with commas between them, or a folder that holds a client.toml
    #[arg(long, global = true, env = "SLUICE_CLUSTER")]
    cluster: Option<String>,
    /// Refuse any cluster but the one that gave this cluster_id with a job's status
    // Keeps a job's number from meaning a job of a cluster made since; there is no measured gain. It
    // is off since only the caller knows where a number came from. The Python client gives it. See
    // journal/bugs/python-job-of-a-new-cluster.md.
    #[arg(long, global = true, value_name = "ID", hide_short_help = true)]
    #[arg(value_parser = |text: &str| u128::from_str_radix(text, 16))]
    cluster_id: Option<u128>,
    /// Your credential, if the cluster's folder does not name it
    #[arg(long, global = true, env = "SLUICE_CREDENTIAL", value_name = "FILE.pem")]
    credential: Option<PathBuf>,
    /// Without a credential, allow unencrypted connections beyond loopback
    // Reaches a cluster that has no credentials; the gain for a client was not measured. It is off
    // since nothing is then encrypted or authenticated. Turn it on only if the nodes run with
    // --plaintext. See journal/cost-of-tls.md.
    #[arg(long, global = true, env = "SLUICE_PLAINTEXT", value_parser = FalseyValueParser::new())]
    plaintext: bool,
    /// Print one JSON object instead of text, also for an error
    #[arg(long, global = true)]
    pub json: bool,
    /// How long to try while the cluster has no leader. Waiting for an accepted job has no limit
    #[arg(long, global = true, env = "SLUICE_TIMEOUT", alias = "patience", default_value = "30s")]
    #[arg(value_parser = parse_duration)]
    #[arg(hide_short_help = true)]
    timeout: Duration,
    /// Whose jobs and data these are, if the credential does not say [default: your login name]
    #[arg(long, global = true, env = "SLUICE_USER", hide_short_help = true)]
    user: Option<String>,
    /// The machine whose port of the switch this process uses [default: the host's name]
    #[arg(long, global = true, env = "SLUICE_MACHINE", hide_short_help = true)]
    machine: Option<String>,
    /// The form of the log on standard error. SLUICE_LOG sets its level
    #[arg(
        long,
        global = true,
        env = "SLUICE_LOG_FORMAT",
        default_value = "text",
        hide_short_help = true
    )]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl Global {
    /// An empty name counts as none, so that `--cluster ''` overrides the environment.
    pub fn has_cluster(&self) -> bool {
        self.cluster.as_ref().is_some_and(|cluster| !cluster.is_empty())
    }

    pub fn contact(&self) -> Result<Contact> {
        let cluster = self.cluster.as_ref().filter(|_| self.has_cluster()).context(
            "this needs a cluster: give --cluster or set SLUICE_CLUSTER. `sluice cluster up` \
             starts one here",
        )?;
        let mut contact = Contact::parse(cluster)?;
        contact.credential = self.credential.clone().or(contact.credential);
        contact.plaintext |= self.plaintext;
        Ok(contact)
    }

    pub fn user(&self) -> String {
        self.user.clone().unwrap_or_else(Client::login_name)
    }

    pub fn client(&self) -> Result<Client> {
        self.client_with(&self.contact()?)
    }

    pub fn client_with(&self, contact: &Contact) -> Result<Client> {
        let mut client = Client::new(contact)?;
        if let Some(warning) = client.expiry_warning() {
            crate::outcome::say(format_args!("warning: {warning}"));
        }
        client.timeout = self.timeout;
        client.cluster = self.cluster_id;
        client.user = self.user.clone().unwrap_or(client.user);
        client.machine = self.machine.clone().unwrap_or(client.machine);
        crate::progress::Progress::new().follow(&mut client);
        Ok(client)
    }

    pub fn start_logging(&self, level: &str) {
        // The Raft library reports every call to a scheduler that is down; the scheduler says it
        // once.
        // SLUICE_LOG can turn on the level `debug`, with the spans of transfers and the times of
        // tasks, and the Raft library's log. Neither gain nor cost was measured. They are off since
        // they log every transfer, task and failed call. Set it to trace a slow job, as with
        // `sluice_worker=debug`. See journal/end-of-a-job.md.
        let default = || EnvFilter::new(format!("{level},openraft=off"));
        let log = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_from_env("SLUICE_LOG").unwrap_or_else(|_| default()))
            .with_writer(stderr)
            .with_ansi(stderr().is_terminal())
            .log_internal_errors(false);
        // This fails only if the program that embeds the command line has set up a log of its own.
        let _ = match self.log_format {
            LogFormat::Text => log
                .fmt_fields(
                    debug_fn(|to, field, value| write_field(to, field.name(), value))
                        .delimited(" "),
                )
                .try_init(),
            LogFormat::Json => log.json().flatten_event(true).try_init(),
        };
    }
}

/// Many fields hold a user's text, which must not forge a line of the log.
fn write_field(to: &mut Writer, name: &str, value: &dyn std::fmt::Debug) -> std::fmt::Result {
    let value = crate::outcome::on_one_line(&format!("{value:?}"));
    match name {
        "message" => write!(to, "{value}"),
        name => write!(to, "{name}={value}"),
    }
}
