//! `sluice share`, `unshare`, `shares` and `audit`.

use crate::global::Global;
use crate::outcome::Outcome;
use crate::show;
use anyhow::Result;
use serde_json::json;
use sluice_protocol::{AuditEntry, Principal, Refusal, Request, Resource, Sharing};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::Path;

#[derive(clap::Args)]
pub struct SharingArgs {
    /// data:NAME or job-N; for operators also a /folder or s3://PREFIX to read, write:s3://PREFIX
    /// to deliver to, or group:NAME to set who is in it
    #[arg(value_parser = resource)]
    what: Resource,
    /// Users, or group:NAME. Every analyst is in group:everyone
    #[arg(required = true, value_parser = principal)]
    whom: Vec<Principal>,
}

fn resource(text: &str) -> Result<Resource, Infallible> {
    Ok(if let Some(group) = text.strip_prefix("group:") {
        Resource::Group(group.into())
    } else if let Some(url) = text.strip_prefix("write:") {
        Resource::Destination(url.trim_end_matches('/').into())
    } else if let Some(prefix) = text.strip_prefix("s3://") {
        Resource::Folder(format!("s3://{}", prefix.trim_end_matches('/')))
    } else if text.starts_with('/') {
        // `/data/` and `/data` are one folder.
        let path: std::path::PathBuf = std::path::Path::new(text).components().collect();
        Resource::Folder(path.to_string_lossy().into())
    } else if text.parse::<u64>().is_ok() {
        Resource::in_catalog(&format!("job-{text}"))
    } else {
        Resource::in_catalog(text.strip_prefix("data:").unwrap_or(text))
    })
}

fn principal(text: &str) -> Result<Principal, Infallible> {
    let group = text.strip_prefix("group:").map(|group| Principal::Group(group.into()));
    Ok(group.unwrap_or_else(|| Principal::User(text.into())))
}

fn check_users_can_exist(principals: &[Principal]) -> Result<()> {
    for principal in principals {
        if let Principal::User(name) = principal
            && !sluice_wire::is_holders_name(name)
        {
            let why = format!("no user can be called {name:?}; separate several names by spaces");
            return Err(sluice_client::Error::Refused(Refusal::invalid(why)).into());
        }
    }
    Ok(())
}

pub async fn share(
    global: &Global,
    SharingArgs { what, whom }: SharingArgs,
    registry: &sluice_mapreduce::Registry,
) -> Result<Outcome> {
    check_users_can_exist(&whom)?;
    let text = format!("{what} is shared with {}", names(&whom));
    let mut client = global.client()?;
    client.change(Request::Share(Sharing { resource: what.clone(), with: whom })).await?;
    if let Resource::Job(job) = what {
        client.settle_shared_options(job, registry).await?;
    }
    Ok(Outcome::done(text))
}

pub async fn unshare(global: &Global, SharingArgs { what, whom }: SharingArgs) -> Result<Outcome> {
    let mut client = global.client()?;
    let real = without_links(&what);
    let mut sharers = BTreeSet::new();
    let mut others = Vec::new();
    for Sharing { resource, with } in client.sharings().await? {
        let is_meant = resource == what || real.covers(&without_links(&resource));
        if is_meant && with.iter().any(|one| whom.contains(one)) {
            sharers.extend(with);
            others.extend((resource != what).then_some(resource));
        }
    }
    let without_share = Vec::from_iter(whom.iter().filter(|one| !sharers.contains(one)).cloned());
    // An earlier release has shared with any name, and that can still be undone.
    check_users_can_exist(&without_share)?;
    for resource in [what.clone()].into_iter().chain(others) {
        client.change(Request::Unshare(Sharing { resource, with: whom.clone() })).await?;
    }
    client.confirm_withdrawals().await?;
    // Someone may still have it through a group, or a name may have been mistyped.
    let covers = |it: &Sharing| {
        let other = without_links(&it.resource);
        it.resource.covers(&what) || other.covers(&real) || real.covers(&other)
    };
    let rest = client.sharings().await?.into_iter().filter(covers);
    let rest = rest.map(|it| format!("{} is still shared with {}", it.resource, names(&it.with)));
    let rest = Vec::from_iter(rest).join("\n");
    let text = if rest.is_empty() { format!("{what} is shared with nobody") } else { rest };
    // This is no error, since a command whose answer was lost must be safe to repeat.
    let warning =
        format!("{what} was not shared with {}; check the spelling", names(&without_share));
    let warnings = Vec::from_iter((!without_share.is_empty()).then_some(warning));
    let without_share = Vec::from_iter(without_share.iter().map(Principal::to_string));
    Ok(Outcome::done(text).with("had_no_share", without_share).warning(warnings))
}

/// A folder by its real path, as far as this machine can tell.
fn without_links(resource: &Resource) -> Resource {
    match resource {
        Resource::Folder(path) if let Ok(real) = Path::new(path).canonicalize() => {
            Resource::Folder(real.to_string_lossy().into())
        }
        _ => resource.clone(),
    }
}

pub async fn list(global: &Global) -> Result<Outcome> {
    let all = global.client()?.sharings().await?;
    let rows = all.iter().map(|it| [it.resource.to_string(), names(&it.with)]);
    Ok(Outcome::new(json!({ "shares": all }), show::headed(["WHAT", "SHARED WITH"], rows)))
}

pub async fn audit(global: &Global, last: u32) -> Result<Outcome> {
    let report = global.client()?.audit(last).await?;
    let rows = report.entries.iter().map(audit_row);
    let mut text = show::headed(["TIME", "USER", "ACTION", "OBJECT", "DETAIL"], rows);
    if report.dropped > 0 {
        text += &format!("{} older entries were dropped to make room\n", report.dropped);
    }
    Ok(Outcome::new(&report, text))
}

fn audit_row(entry: &AuditEntry) -> [String; 5] {
    let role = if entry.as_operator { " (operator)" } else { "" };
    let verdict = if entry.allowed { "" } else { " REFUSED" };
    let row = [
        show::utc(entry.unix_ms / 1000),
        format!("{}{role}", entry.user),
        format!("{:?}", entry.action).to_lowercase() + verdict,
        entry.object.clone(),
        entry.detail.clone(),
    ];
    // Users choose some of this text, and must not be able to forge a line with it.
    row.map(|cell| cell.escape_debug().to_string())
}

fn names(principals: &[Principal]) -> String {
    Vec::from_iter(principals.iter().map(|it| it.to_string().escape_debug().to_string())).join(", ")
}
