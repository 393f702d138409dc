//! How a command ends: what it prints, as text or as JSON, and its exit status.

use crate::interrupt::{HungUp, Interrupted};
use serde::Serialize;
use serde_json::{Map, Value, json};
use sluice_client::{Client, Error};
use sluice_protocol::Refusal;
pub use sluice_web::show::on_one_line;
use sluice_web::show::printable;
use std::fmt::Display;
use std::io::{ErrorKind, Write, stderr, stdout};
use std::process::ExitCode;

/// The result of a command. It may have failed and still know something, such as a job's id.
#[derive(Default)]
pub struct Outcome {
    json: Map<String, Value>,
    text: String,
    /// What the text warns of. Beside JSON it goes to standard error.
    warnings: Vec<String>,
    error: Option<anyhow::Error>,
    /// Whether an output has been published, and counts as delivered.
    has_delivered: bool,
}

impl Outcome {
    pub fn new(object: impl Serialize, text: impl Into<String>) -> Outcome {
        let Value::Object(json) = json!(object) else { unreachable!("every result is an object") };
        Outcome { json, text: text.into(), ..Outcome::default() }
    }

    pub fn done(text: impl Into<String>) -> Outcome {
        Outcome::new(json!({ "done": true }), text)
    }

    pub fn with(mut self, key: &str, value: impl Serialize) -> Outcome {
        self.json.insert(key.into(), json!(value));
        self
    }

    /// Names the cluster that has answered, as `--cluster-id` takes it.
    pub fn with_cluster_of(self, client: &Client) -> Outcome {
        self.with("cluster_id", client.cluster.map(|id| format!("{id:032x}")))
    }

    pub fn warning(self, warnings: Vec<String>) -> Outcome {
        Outcome { warnings, ..self }
    }

    /// From a delivery on, the command must not fail: its repeat would replace the changes by empty ones.
    pub fn having_delivered(self, has_delivered: bool) -> Outcome {
        Outcome { has_delivered, ..self }
    }

    pub fn is_success(&self) -> bool {
        self.error.is_none()
    }

    pub fn failing(self, error: impl Into<anyhow::Error>) -> Outcome {
        Outcome { error: Some(error.into()), ..self }
    }

    /// A request that failed. If it may yet take effect, this says how to repeat it safely.
    pub fn of_request(error: anyhow::Error, token: &str) -> Outcome {
        let in_doubt =
            matches!(error.downcast_ref(), Some(Error::Unanswered(_))) || error.is::<Interrupted>();
        let advice =
            format!("outcome unknown; to find out, repeat the command with --token {token}");
        Outcome::default().with("token", token).failing(if in_doubt {
            error.context(advice)
        } else {
            error
        })
    }
}

/// Writes a line to standard error. Unlike `eprintln!`, it does not panic if the pipe is closed.
pub fn say(line: impl Display) {
    let _ = stderr().write_all(printable(&format!("{line}\n")).as_bytes());
}

/// Prints the outcome.
pub fn report(result: anyhow::Result<Outcome>, as_json: bool) -> ExitCode {
    let mut outcome = result.unwrap_or_else(|error| Outcome::default().failing(error));
    let mut status = 0;
    if let Some(error) = outcome.error.take() {
        let mut message = format!("{error:#}");
        if let Some(usage) = error.downcast_ref::<clap::Error>() {
            let _ = usage.print();
            if !usage.use_stderr() {
                return ExitCode::SUCCESS;
            }
            message = usage.to_string().trim_start_matches("error: ").trim_end().into();
        } else {
            if let Some(Error::Refused(Refusal { retry_after: Some(pause), .. })) =
                error.downcast_ref()
            {
                message +=
                    &format!(" (try again in {})", crate::show::seconds(pause.as_secs_f64()));
                outcome = outcome.with("retry_after_s", pause.as_secs_f64());
            }
            say(format_args!("error: {message}"));
        }
        if let Some(Error::Refused(refusal)) = error.downcast_ref() {
            outcome = outcome.with("error_code", refusal.code);
        }
        let kind;
        (kind, status) = classify(&error);
        outcome = outcome.with("error", message).with("error_kind", kind);
    }
    if as_json {
        outcome.warnings.iter().for_each(|it| say(format_args!("warning: {it}")));
    }
    let text =
        if as_json { Value::Object(outcome.json).to_string() } else { printable(&outcome.text) };
    let written = if text.is_empty() { Ok(()) } else { writeln!(stdout(), "{}", text.trim_end()) };
    match written {
        Err(error) if error.kind() != ErrorKind::BrokenPipe && outcome.has_delivered => {
            say(format_args!("warning: the output is delivered, but standard output: {error}"));
            ExitCode::from(status)
        }
        Err(error) if error.kind() != ErrorKind::BrokenPipe => {
            say(format_args!("error: standard output: {error}"));
            ExitCode::FAILURE
        }
        _ => ExitCode::from(status),
    }
}

fn classify(error: &anyhow::Error) -> (&'static str, u8) {
    match error.downcast_ref() {
        Some(Error::Refused(refusal)) if refusal.code.is_temporary() => ("busy", 3),
        Some(Error::Refused(_)) => ("refused", 1),
        Some(Error::Denied(_)) => ("denied", 1),
        Some(Error::Unreachable(_)) => ("unreachable", 3),
        Some(Error::Unanswered(_) | Error::Unconfirmed(_)) => ("unknown_outcome", 4),
        _ if error.is::<clap::Error>() => ("usage", 2),
        _ if error.is::<Interrupted>() => ("interrupted", 130),
        _ if let Some(HungUp(signal)) = error.downcast_ref() => ("interrupted", 128 + signal),
        _ => ("failed", 1),
    }
}
