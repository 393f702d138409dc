//! `sluice credentials`.

use crate::global::Global;
use crate::outcome::Outcome;
use crate::show;
use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args, Subcommand};
use serde_json::json;
use sluice_client::{Client, Error};
use sluice_protocol::units::parse_duration;
use sluice_protocol::{
    Credential, RECOVERY_OPERATOR, Refusal, RefusalCode, Request, RevokedHolder, Role,
};
use sluice_wire::{Authority, Identity, describe_credential, sync_folder, unix_ns};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Subcommand)]
pub enum Command {
    /// Make a new authority, and a credential for an operator
    #[command(after_help = "Example:\n  sluice credentials init secrets")]
    Init {
        /// The folder to make
        dir: PathBuf,
    },
    /// Make credentials for users and nodes. For a holder who has one, this renews it
    #[command(after_help = "Examples:
  sluice credentials issue secrets --user ada --valid-for 90d
  sluice credentials issue secrets --scheduler a,b,c,d,e --worker node1,node2")]
    #[command(group(ArgGroup::new("holders").required(true).multiple(true)))]
    Issue {
        /// The folder that `init` made
        dir: PathBuf,
        /// An analyst's name
        #[arg(long, group = "holders")]
        user: Option<String>,
        /// Operators' names, with commas
        #[arg(long, group = "holders", value_name = "NAME", value_delimiter = ',')]
        operator: Vec<String>,
        /// Workers' names, with commas. A worker goes by the name in its credential
        #[arg(long, group = "holders", value_name = "NAME", value_delimiter = ',')]
        worker: Vec<String>,
        /// Schedulers' names, with commas
        #[arg(long, group = "holders", value_name = "NAME", value_delimiter = ',')]
        scheduler: Vec<String>,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Replace every credential in the folder with a new one
    ///
    /// Copy each over the file that its holder uses. Nodes take it up within seconds, without a
    /// restart. The old ones stay valid until they expire.
    #[command(after_help = "Example:\n  sluice credentials renew secrets")]
    Renew {
        /// The folder that `init` made
        dir: PathBuf,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Have the cluster refuse a holder's credentials, and cut off whoever uses them
    #[command(after_help = "Examples:
  sluice credentials revoke secrets client-ada
  sluice credentials revoke secrets worker-node7 --keep-newest")]
    Revoke {
        /// The folder that `init` made
        dir: PathBuf,
        /// A holder as `list` shows it, or one credential's FILE.pem
        holder: String,
        /// Spare the holder's latest credential, as after a renewal
        // Retires old credentials without shutting their holder out; there is no measured gain. It
        // is off so that a revocation covers all that the holder was issued. Give it after a
        // renewal. journal/credentials.md treats renewal and revocation, but not this flag.
        #[arg(long)]
        keep_newest: bool,
    },
    /// List what was issued and when it expires, and if a cluster is named, what is revoked
    #[command(after_help = "Example:\n  sluice credentials list secrets")]
    List {
        /// The folder that `init` made
        dir: PathBuf,
    },
}

#[derive(Args)]
pub struct Lifetime {
    /// How long until it expires [default: a year for users, and over ten for nodes]
    #[arg(long, value_name = "SPAN", value_parser = parse_duration)]
    valid_for: Option<Duration>,
}

pub async fn run(global: &Global, command: Command) -> Result<Outcome> {
    match command {
        Command::Init { dir } => init(&dir),
        Command::Issue { dir, user, operator, worker, scheduler, lifetime } => {
            let names = [
                (Role::Client, Vec::from_iter(user)),
                (Role::Operator, operator),
                (Role::Worker, worker),
                (Role::Scheduler, scheduler),
            ];
            let holders = names.into_iter().flat_map(|(role, names)| {
                names.into_iter().map(move |name| Identity { role, name })
            });
            issue(&Authority::open(dir)?, holders.collect(), lifetime)
        }
        Command::Renew { dir, lifetime } => {
            let authority = Authority::open(dir)?;
            let issued = authority.issued()?;
            let holders = issued.iter().map(Identity::from).map(|it| (it.label(), it));
            let holders = BTreeMap::from_iter(holders).into_values();
            issue(
                &authority,
                holders.filter(|it| authority.path_of(it).exists()).collect(),
                lifetime,
            )
        }
        Command::Revoke { dir, holder, keep_newest } => {
            revoke(global, &Authority::open(dir)?, &holder, keep_newest).await
        }
        Command::List { dir } => list(global, &Authority::open(dir)?).await,
    }
}

fn init(dir: &Path) -> Result<Outcome> {
    Authority::create(dir)?;
    let dir = dir.to_string_lossy();
    let text = format!(
        "made in {dir}:
  operator.pem   for you
  ca.pem         public; lets other programs check the schedulers
  authority.pem  signs new credentials; keep it secret, and off the nodes
  scheduler.pem  any scheduler can use this, and any worker worker.pem. To be able to
  worker.pem     revoke one node, give each its own with `sluice credentials issue`
Yours lasts for a year, and the nodes' for over ten; `sluice credentials renew` makes new ones."
    );
    Ok(Outcome::new(json!({ "dir": dir }), text))
}

fn issue(authority: &Authority, holders: Vec<Identity>, lifetime: Lifetime) -> Result<Outcome> {
    authority.issue_all(&holders, lifetime.valid_for)?;
    let paths =
        Vec::from_iter(holders.iter().map(|it| authority.path_of(it).display().to_string()));
    Ok(Outcome::new(json!({ "credential": paths.first(), "credentials": paths }), paths.join("\n")))
}

async fn revoke(
    global: &Global,
    authority: &Authority,
    holder: &str,
    keep_newest: bool,
) -> Result<Outcome> {
    let (credentials, whole_holder) = to_revoke(authority, holder, keep_newest)?;
    ensure!(is_own_cluster(global, authority)?, "nothing is revoked: {OTHER_CLUSTER}");
    let mut client = global.client()?;
    let is_meant =
        |path: &Path| describe_credential(path).is_ok_and(|own| credentials.contains(&own.into()));
    let files = credentials
        .first()
        .map(Identity::from)
        .map(|holder| [authority.path_of(&holder), authority.path_while_revoking(&holder)]);
    // `renew` and the installer serve whoever has a file. It goes first, since the answer may never
    // come. A folder that cannot be changed must not hold up the revocation.
    let moved =
        files.as_ref().filter(|[file, aside]| is_meant(file) && fs::rename(file, aside).is_ok());
    if let Some([file, _]) = moved {
        let _ = sync_folder(&file.with_file_name("."));
    }
    match (client.change(Request::Revoke(credentials.clone(), whole_holder)).await, moved) {
        (
            Err(error @ (Error::Refused(_) | Error::Denied(_) | Error::Unreachable(_))),
            Some([file, aside]),
        ) => {
            fs::rename(aside, file)?;
            sync_folder(&file.with_file_name("."))?;
            return Err(error.into());
        }
        (answer, Some([_, aside])) => answer.with_context(|| {
            format!("`sluice credentials list` tells whether {} is revoked", aside.display())
        })?,
        (answer, None) => answer?,
    }
    files.iter().flatten().filter(|it| is_meant(it)).try_for_each(fs::remove_file)?;
    if let Some(user @ Identity { role: Role::Client | Role::Operator, .. }) =
        credentials.first().map(Identity::from).filter(|_| !keep_newest)
    {
        let stopped = stop_jobs_if_shut_out(&mut client, user, &authority.issued()?).await;
        stopped.map_err(|_| Error::Unconfirmed(format!("{holder} may still have jobs")))?;
    }
    client.confirm_withdrawals().await?;
    let serials = Vec::from_iter(credentials.iter().map(|it| it.serial.to_string()));
    let text = format!("revoked {} of {holder}", show::count(serials.len() as u64, "credential"));
    Ok(Outcome::new(json!({ "revoked": serials }), text))
}

/// Fails a user's jobs, unless she still has one of these credentials.
async fn stop_jobs_if_shut_out(
    client: &mut Client,
    user: Identity,
    issued: &[Credential],
) -> Result<(), Error> {
    let revoked = client.revoked().await?;
    let mut hers = issued.iter().filter(|credential| Identity::from(*credential) == user);
    let now_s = unix_ns() / 1_000_000_000;
    match hers.all(|Credential { serial, .. }| {
        revoked.contains(serial) || serial.expires_unix_s() < now_s
    }) {
        true => client.change(Request::StopJobsOf { user: user.name, role: user.role }).await,
        false => Ok(()),
    }
}

/// The credentials that a holder's label or a file's name is known to stand for. For a holder, also what
/// revokes those that the record lacks, as it does if the folder came from a backup.
fn to_revoke(
    authority: &Authority,
    holder: &str,
    keep_newest: bool,
) -> Result<(Vec<Credential>, Option<RevokedHolder>)> {
    let mut credentials = authority.issued()?;
    credentials.retain(|issued| Identity::from(issued).label() == holder);
    let Some(identity) = credentials.first().map(Identity::from) else {
        ensure!(
            holder.ends_with(".pem"),
            "nothing was issued to {holder}; see `sluice credentials list`"
        );
        let credential = describe_credential(holder.as_ref())?.into();
        ensure!(authority.has_issued(holder.as_ref())?, "{holder} is of another authority");
        return Ok((Vec::from_iter((!keep_newest).then_some(credential)), None));
    };
    let file = authority.path_of(&identity);
    let present = describe_credential(&file).ok().filter(|present| {
        present.holder == identity && authority.has_issued(&file).unwrap_or(false)
    });
    let unlisted = present.clone().map(Credential::from).filter(|own| !credentials.contains(own));
    credentials.extend(unlisted);
    let issued_before_ns = match keep_newest.then(|| credentials.pop()).flatten() {
        Some(kept) => present.filter(|own| own.serial == kept.serial).map(|own| own.issued_ns),
        None => Some(unix_ns()),
    };
    let Identity { role, name } = identity;
    let revoked =
        issued_before_ns.map(|issued_before_ns| RevokedHolder { role, name, issued_before_ns });
    Ok((credentials, revoked))
}

/// A client with the new credential that this error asks for, if it does and the authority's key lies beside the user's own.
pub fn recovery_client(global: &Global, error: &Error) -> Option<Client> {
    let Error::Refused(Refusal { code: RefusalCode::Forbidden, reason, .. }) = error else {
        return None;
    };
    let name = reason.split([' ', '`']).find(|word| word.starts_with(RECOVERY_OPERATOR))?;
    let (mut contact, holder) =
        (global.contact().ok()?, Identity { role: Role::Operator, name: name.into() });
    let authority = Authority::open(contact.credential?.parent()?).ok()?;
    contact.credential = Some(authority.path_of(&holder));
    authority.issue_all(&[holder], Some(Duration::from_secs(3600))).ok()?;
    global.client_with(&contact).ok()
}

const OTHER_CLUSTER: &str =
    "the cluster that is named does not use this authority; name its own with --cluster";

/// Only a cluster of the same authority can answer the holder of one of its credentials.
fn is_own_cluster(global: &Global, authority: &Authority) -> Result<bool> {
    Ok(global.contact()?.credential.map_or(Ok(false), |own| authority.has_issued(&own))?)
}

async fn list(global: &Global, authority: &Authority) -> Result<Outcome> {
    let revoked = match global.has_cluster() {
        true if is_own_cluster(global, authority)? => Some(global.client()?.revoked().await?),
        true => {
            crate::outcome::say(format_args!("warning: {OTHER_CLUSTER}"));
            None
        }
        false => None,
    };
    let (mut objects, mut rows) = (Vec::new(), Vec::new());
    for credential @ Credential { serial, .. } in &authority.issued()? {
        let (holder, expires) = (Identity::from(credential).label(), serial.expires_unix_s());
        let is_revoked = revoked.as_ref().map(|all| all.contains(serial));
        let serial = serial.to_string();
        objects.push(json!({
            "holder": holder, "serial": serial, "expires_unix_s": expires, "revoked": is_revoked
        }));
        let shown = is_revoked.map_or("?", |is_revoked| if is_revoked { "yes" } else { "no" });
        rows.push([holder, serial, show::utc(expires), shown.into()]);
    }
    let text = show::headed(["HOLDER", "SERIAL", "EXPIRES", "REVOKED"], rows.into_iter());
    Ok(Outcome::new(json!({ "credentials": objects }), text))
}
