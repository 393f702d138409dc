//! The end of a run: with all faults over, reads whatever is still promised, removes it, and looks
//! at the disks.

use super::client::Client;
use super::harm::Harm;
use super::history::{Answer, Ask, Remains, UplinkPeak};
use crate::Node;
use anyhow::{Result, ensure};
use rayon::prelude::*;
use sluice_protocol::StoreStatus;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

pub fn audit(client: Client) -> Result<Remains> {
    let arena = client.arena;
    let settle = |is_settled: &mut dyn FnMut() -> Result<bool>| {
        let began = Instant::now();
        while !is_settled()? && began.elapsed() < arena.timeout {
            std::thread::sleep(Duration::from_millis(300));
        }
        anyhow::Ok(())
    };
    let holders = || {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (worker, file) in arena.files_under("blobs") {
            holders
                .entry(file.file_name().unwrap_or_default().to_owned())
                .or_default()
                .push(worker);
        }
        holders
    };
    let leftovers = || {
        let folders = ["blobs", "scratch", "kept/in-use"].into_iter();
        let files =
            folders.flat_map(|folder| arena.files_under(folder)).chain(arena.kept_of_datasets());
        Vec::from_iter(files.map(|(_, file)| file.display().to_string()))
    };

    client.insist(&Ask::Jobs, &[])?;
    // If most schedulers were down at once, the blobs of the work that this interrupted are set
    // aside until a purge. It comes once, before anything is read or removed: it must neither
    // delete too much unnoticed, nor clear away what a removal leaves behind.
    let says_so = |node| {
        let log = std::fs::read(arena.lab.log(node)).unwrap_or_default();
        String::from_utf8_lossy(&log).contains("most schedulers were down at once")
    };
    if arena.recorder.history().blows.iter().any(|it| it.harm == Harm::KillEverything)
        || arena.servers().any(says_so)
    {
        settle(&mut || {
            let nodes = client.ask(&Ask::Nodes, &[])?;
            Ok(matches!(nodes, Answer::Nodes(it) if it.up == arena.servers().count()))
        })?;
        let purge = arena.lab.sluice()?.args(["admin", "purge"]).output()?;
        ensure!(purge.status.success(), "purge: {}", String::from_utf8_lossy(&purge.stderr));
    }
    let mut restless_stores = Vec::new();
    settle(&mut || {
        let Answer::Catalog(catalog) = client.ask(&Ask::Catalog, &[])? else { return Ok(false) };
        let is_restless = |store: &StoreStatus| {
            store.files_to_erase > 0 || store.summary_to_erase || store.moving_ranges > 0
        };
        let stores = catalog.into_iter().flat_map(|set| set.stores).filter(is_restless);
        restless_stores = stores.map(|store| format!("{store:?}")).collect();
        Ok(restless_stores.is_empty())
    })?;
    settle(&mut || Ok(holders().values().all(|holders| holders.len() >= 2)))?;
    // A second look can catch a removed blob between its two deletions. Such a blob soon has no
    // copy at all, whereas one that lost a copy keeps the other, whether it is repaired or not.
    let mut lone = holders();
    lone.retain(|_, holders| holders.len() < 2);
    settle(&mut || {
        let present = holders();
        lone.retain(|blob, _| present.contains_key(blob));
        Ok(lone.is_empty())
    })?;
    let lone_blobs = lone
        .iter()
        .map(|(blob, holders)| format!("{} on {}", blob.display(), holders[0]))
        .collect();
    if let Answer::Catalog(catalog) = client.insist(&Ask::Catalog, &[])? {
        // One client's port would take far longer.
        catalog.into_par_iter().enumerate().try_for_each(|(index, set)| {
            let client = Client { node: Node::Client(index % arena.lab.shape().clients), ..client };
            if !set.name.starts_with("adopted") {
                client.read(&set.name)?;
            }
            client.insist(&Ask::Remove(set.name), &[]).map(drop)
        })?;
    }
    settle(&mut || {
        let Answer::Nodes(nodes) = client.ask(&Ask::Nodes, &[])? else { return Ok(false) };
        Ok(nodes.transfers == 0 && nodes.up == arena.servers().count() && leftovers().is_empty())
    })?;

    let (reading, crashes) = (arena.lab.meter()?, crashes(client)?);
    let began_s = arena.recorder.history().began_unix_s;
    let (transfers, at_s) = (reading.peak_uplink_transfers, reading.peak_uplink_unix_s - began_s);
    Ok(Remains {
        peak_transfers: reading.peak_transfers,
        hand_offs: reading.hand_offs,
        swept_transfers: reading.swept_transfers,
        peak_s: reading.peak_unix_s - began_s,
        peak_unweighted: reading.peak_unweighted,
        busiest_uplink: reading.uplink_slots.map(|slots| UplinkPeak { slots, transfers, at_s }),
        lone_blobs,
        restless_stores,
        leftovers: leftovers(),
        kept_bytes: arena.most_kept_bytes(),
        crashes,
    })
}

fn crashes(Client { arena, .. }: Client) -> Result<Vec<String>> {
    let exits = arena.lab.exits()?.into_iter();
    let mut crashes: Vec<_> = exits.map(|(node, how)| format!("{node} {how}")).collect();
    for node in arena.servers() {
        let log = std::fs::read(arena.lab.log(node))?;
        let log = String::from_utf8_lossy(&log);
        crashes.extend(log.find("panicked at").map(|at| format!("{node} {:.300}", &log[at..])));
    }
    Ok(crashes)
}
