//! A client that lies about its downloads, watched by the meter.

use crate::scenario::{Scenario, until};
use sluice_client::{Client, Contact};
use sluice_exchange::{Exchange, Incoming, ItemStore};
use sluice_protocol::*;
use sluice_wire::{Dialer, Security, now};
use std::sync::Arc;

/// Set when this test program is started again, inside the lab, to be the client.
const IS_THE_CLIENT: &str = "SLUICE_TEST_LYING_CLIENT";

#[test]
fn a_client_that_calls_its_downloads_drained_and_keeps_reading_does_not_overrun_the_slots() {
    if std::env::var_os(IS_THE_CLIENT).is_some() {
        return download_and_lie();
    }
    let scenario = Scenario::begin(6, 2);
    scenario.records(1_200_000);
    scenario.ok("data put records records/*");
    until("the third copies have crossed", || scenario.ok("data ls")["datasets"][0]["copies"] == 3);
    scenario.lab.reset_meter().unwrap();
    let mut client = scenario.lab.client_command(std::env::current_exe().unwrap());
    client.args(["--nocapture", "lying_client::"]).env(IS_THE_CLIENT, "1");
    assert!(client.status().unwrap().success());
    assert!(scenario.lab.carried_bytes().unwrap() >= 1_200_000);
    // The client has one port, so only one download at a time should reach it.
    assert_eq!(scenario.lab.meter().unwrap().peak_transfers, 1);
}

#[tokio::main]
async fn download_and_lie() {
    let contact = Contact::parse(&std::env::var("SLUICE_CLUSTER").unwrap()).unwrap();
    let (dataset, _) = Client::new(&contact).unwrap().dataset("records").await.unwrap();
    let blobs = dataset.files.iter().flat_map(|file| match &file.location {
        Location::Blocks(blocks) => blocks.iter().map(|block| block.blob),
        other => panic!("{other:?}"),
    });
    let security = Security::load(contact.credential.as_ref().unwrap()).unwrap();
    let hello = || Hello {
        name: "eve".into(),
        machine: std::env::var("SLUICE_MACHINE").unwrap(),
        cluster: None,
        clock: now(),
        worker: None,
    };
    let mut dialer = Dialer::new(contact.schedulers.clone(), security.clone());
    let mut session = dialer.open(hello).await.unwrap();
    let exchange = Exchange::new(security, Arc::new(Discard), None);
    exchange.attach(session.uplink(), session.socket_limits);
    session.uplink().send(ToLeader::Request(1, Request::Fetch(blobs.collect())));
    loop {
        match session.recv().await.unwrap() {
            FromLeader::Transfer(order) => {
                if let TransferOrder::Grant(id, _) = order {
                    session.uplink().send(ToLeader::Transfer(id, TransferEvent::Drained));
                }
                exchange.order(order);
            }
            FromLeader::Reply(_, reply) => return assert_eq!(reply, Ok(Reply::Done)),
            _ => {}
        }
    }
}

struct Discard;

impl ItemStore for Discard {
    fn write(&self, _: &Item) -> Result<Box<dyn Incoming>, Failure> {
        Ok(Box::new(Discard))
    }
}

impl Incoming for Discard {
    fn take(&mut self, _: &[u8]) -> Result<(), Failure> {
        Ok(())
    }

    fn keep(self: Box<Self>) -> Result<(), Failure> {
        Ok(())
    }
}
