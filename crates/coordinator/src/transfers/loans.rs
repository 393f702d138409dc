//! Slots for other engines, and for workers that use shared storage behind the switch.
//!
//! A loan is a transfer whose two ends are one client, though its ports are those of two machines.
//! The slot table treats it like any other: it draws on its user's share, holds both ports, and is
//! renewed only while it makes progress. Unless it ends as drained, its slot stays empty until the
//! lease has run out. So a dead borrower's slot comes back, and never too early.

use crate::cluster::Cluster;
use rustc_hash::FxHashMap;
use sluice_catalog::limits::MAX_NAME_BYTES;
use sluice_protocol::{Borrow, FromLeader, Item, Loan, MAX_OPEN_LOANS, Purpose, StorageAccess};
use sluice_slots::{Flow, NodeId, Outcome};

/// All use of shared storage draws on one share of the switch, under a name that no user can have.
const STORAGE_USER: &str = "shared storage";
const MAX_BYTES: u64 = 1 << 40;
/// Of all of one user's sessions together.
const MAX_OPEN_LOANS_PER_USER: usize = 64 * MAX_OPEN_LOANS;

/// How many loans are open.
#[derive(Default)]
pub(crate) struct Loans {
    borrowers: FxHashMap<NodeId, Borrower>,
    open_by_user: FxHashMap<String, usize>,
}

struct Borrower {
    user: String,
    open: usize,
}

impl Loans {
    pub fn borrow(
        &mut self,
        cluster: &mut Cluster,
        client: NodeId,
        Borrow { number, from, bytes }: Borrow,
    ) {
        let Some(state) = cluster.session(client) else { return };
        let (user, to) = (state.name.clone(), state.port);
        let borrower = self.borrowers.entry(client).or_insert_with(|| {
            cluster.open_flow(Flow::Loans(client), &user);
            Borrower { user, open: 0 }
        });
        let open_by_user = self.open_by_user.entry(borrower.user.clone()).or_default();
        let port = if borrower.open >= MAX_OPEN_LOANS || *open_by_user >= MAX_OPEN_LOANS_PER_USER {
            Err("this session or its user has too many loans open; wait for one to end".into())
        } else if from.len() > MAX_NAME_BYTES || bytes > MAX_BYTES {
            Err(format!(
                "a machine's name has at most {MAX_NAME_BYTES} bytes, and a loan {MAX_BYTES}"
            ))
        } else {
            let too_many =
                || format!("too many unknown machines were named; check the name {from}");
            cluster.port_named_by(&borrower.user, &from).ok_or_else(too_many)
        };
        match port {
            Ok(port) => {
                borrower.open += 1;
                *open_by_user += 1;
                let item = Item::Foreign { number, bytes: bytes.max(1) };
                cluster.lend(client, Purpose::Loan, [port, to], item);
            }
            Err(why) => cluster.send(client, FromLeader::Loan(number, Loan::Denied(why))),
        }
    }

    /// The storage is taken to have ports enough, so only the worker's own can be in the way.
    pub fn borrow_for_storage(
        &mut self,
        cluster: &mut Cluster,
        worker: NodeId,
        number: u64,
        access: StorageAccess,
        bytes: u64,
    ) {
        let borrower = self.borrowers.entry(worker).or_insert_with(|| {
            cluster.open_flow(Flow::Loans(worker), STORAGE_USER);
            Borrower { user: STORAGE_USER.into(), open: 0 }
        });
        borrower.open += 1;
        *self.open_by_user.entry(STORAGE_USER.into()).or_default() += 1;
        let (own, storage) = (cluster.workers()[worker].port, cluster.storage_port(worker));
        let ports = if access == StorageAccess::Read { [storage, own] } else { [own, storage] };
        let item = Item::Foreign { number, bytes: bytes.clamp(1, MAX_BYTES) };
        cluster.lend(worker, Purpose::Storage, ports, item);
    }

    pub fn ended(
        &mut self,
        cluster: &mut Cluster,
        client: NodeId,
        items: &[Item],
        outcome: &Outcome,
    ) {
        if let Some(borrower) = self.borrowers.get_mut(&client) {
            borrower.open -= items.len();
            self.open_by_user.entry(borrower.user.clone()).and_modify(|open| *open -= items.len());
        }
        if *outcome != Outcome::Stored {
            let why = "the transfer broke or was preempted each time";
            cluster.tell_borrower(client, items, Loan::Denied(why.into()));
        }
    }

    pub fn borrower_left(&mut self, cluster: &mut Cluster, client: NodeId) {
        if let Some(borrower) = self.borrowers.remove(&client) {
            self.open_by_user.entry(borrower.user).and_modify(|open| *open -= borrower.open);
            cluster.close_flow(Flow::Loans(client));
        }
    }
}
