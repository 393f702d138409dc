//! The faults, in rounds: up to three overlap, all are ended, and the cluster gets a moment's
//! peace.
//!
//! Harms are dealt from a shuffled deck, so even a short run meets every one; one that misses goes
//! back. The seed fixes the deck and every other choice; the victims also depend on who leads and
//! who is sending.
//!
//! It keeps to what the promises assume: of the workers, and of the schedulers, only one has lost
//! data that the cluster has not yet made good.

use super::client::Client;
use super::harm::{Harm, Whom};
use super::history::{Answer, Ask, Blow, Silence};
use super::{Arena, PORT_RATE};
use crate::meter::unix_ns;
use crate::{Fault, Node, Transfer};
use anyhow::Result;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom, seq::SliceRandom};
use sluice_protocol::SESSION_TIMEOUT;
use sluice_slots::tuning::SILENT_SENDER_HOLD;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

const KEPT_FLIPS: usize = 30;

/// A node that has lost data, and is the only one of its kind that may lose more.
struct Wound {
    node: Node,
    /// When the round ended in which it last did.
    since: Option<Instant>,
    /// It has a damaged blob, which nobody knows of until it is read.
    hidden: bool,
}

pub struct Nemesis<'a> {
    arena: &'a Arena,
    client: Client<'a>,
    random: StdRng,
    deck: Vec<Harm>,
    leader: Node,
    wounds: Vec<Wound>,
}

impl<'a> Nemesis<'a> {
    pub fn new(client: Client<'a>, random: StdRng) -> Nemesis<'a> {
        let (arena, leader) = (client.arena, Node::Scheduler(0));
        Nemesis { arena, client, random, deck: Vec::new(), leader, wounds: Vec::new() }
    }

    /// Plays one round, and leaves every node running and the network whole.
    pub fn round(&mut self) -> Result<()> {
        self.await_peace()?;
        let (mut pending, mut hand) = (Vec::new(), self.deal());
        let cut_packets = self.arena.lab.meter()?.cut_packets;
        while let Some(harm) = hand.pop() {
            let began_s = self.arena.recorder.now_s();
            let mut blow = Blow { span: began_s..began_s, harm, what: Vec::new(), hit: false };
            let (now, mut later) = self.choose(harm)?;
            self.inflict(&mut blow, &now)?;
            self.keep_silence(&mut blow)?;
            if harm == Harm::PauseBothEndsPastTheHold {
                blow.hit &= self.outlast_the_hold()?;
                self.inflict(&mut blow, &std::mem::take(&mut later))?;
            }
            pending.push((blow, later));
            // Some end within a lease, and some outlast a session and an election.
            self.pause(match harm {
                // Until their slot has gone to another, the ends can do no harm.
                Harm::PauseBothEnds | Harm::CutBothEndsFromSchedulers => 4.0..6.0,
                Harm::CrawlingLink | Harm::PauseCrawlingSender | Harm::StallingDisk => 5.0..9.0,
                _ if hand.is_empty() => 0.3..5.0,
                _ => 0.0..1.5,
            });
        }
        let packets_were_cut = self.arena.lab.meter()?.cut_packets > cut_packets;
        pending.shuffle(&mut self.random);
        for (mut blow, later) in pending {
            self.inflict(&mut blow, &later)?;
            blow.hit |= packets_were_cut && later == [Fault::Heal];
            if !blow.hit {
                self.deck.insert(0, blow.harm);
            }
            blow.span.end = self.arena.recorder.now_s();
            self.arena.recorder.history().blows.push(blow);
            self.pause(0.0..0.3);
        }
        self.wounds.iter_mut().for_each(|wound| _ = wound.since.get_or_insert_with(Instant::now));
        self.arena.start_all()
    }

    /// Waits until the slot of a silent sender is free, and then until others fill every slot. Says if they did.
    fn outlast_the_hold(&self) -> Result<bool> {
        sleep(SESSION_TIMEOUT + SILENT_SENDER_HOLD);
        let (lab, began) = (&self.arena.lab, Instant::now());
        while began.elapsed() < Duration::from_secs(15) {
            let since_ns = unix_ns(SystemTime::now());
            sleep(Duration::from_millis(30));
            let mut transfers = lab.transfers()?;
            transfers.retain(|transfer| (transfer.first_ns..transfer.last_ns).contains(&since_ns));
            if transfers.len() >= lab.shape().slots as usize {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn deal(&mut self) -> Vec<Harm> {
        if self.deck.is_empty() {
            self.deck = self.arena.deck.clone();
            self.deck.shuffle(&mut self.random);
        }
        let (mut hand, size) = (Vec::<Harm>::new(), self.random.random_range(1..=4).min(3));
        while let Some(harm) =
            self.deck.pop_if(|next| hand.len() < size && hand.iter().all(|it| it.goes_with(*next)))
        {
            hand.push(harm);
        }
        hand
    }

    /// Waits for a leader and for bytes to move, so that the next faults have something to
    /// interrupt.
    fn await_peace(&mut self) -> Result<()> {
        let (lab, began) = (&self.arena.lab, Instant::now());
        let carried = lab.carried_bytes()?;
        while lab.carried_bytes()? == carried && began.elapsed() < Duration::from_secs(10) {
            sleep(Duration::from_millis(50));
        }
        self.pause(0.0..3.0);
        self.look_at_what_is_kept();
        self.look_around()
    }

    fn look_at_what_is_kept(&self) {
        let (bytes, runs) = (self.arena.most_kept_bytes(), self.arena.kept_of_datasets().len());
        let mut history = self.arena.recorder.history();
        history.most_kept_bytes = history.most_kept_bytes.max(bytes);
        history.most_kept_of_datasets = history.most_kept_of_datasets.max(runs);
    }

    /// Learns who leads, and forgets the wounds that have been made good.
    fn look_around(&mut self) -> Result<()> {
        let asked = Instant::now();
        let Answer::Nodes(nodes) = self.client.ask(&Ask::Nodes, &[])? else { return Ok(()) };
        self.leader = nodes.leader.unwrap_or(self.leader);
        let Answer::Catalog(catalog) = self.client.ask(&Ask::Catalog, &[])? else { return Ok(()) };
        let all_up = nodes.up == self.arena.servers().count();
        let repaired = catalog.iter().all(|set| set.copies >= 2 || set.name.starts_with("adopted"))
            && catalog.iter().flat_map(|set| &set.stores).all(|store| store.copies >= 2);
        self.wounds.retain(|wound| {
            // Until its old session is over, the leader may believe in what the node has lost.
            let is_known =
                !wound.hidden && wound.since.is_some_and(|since| asked > since + SESSION_TIMEOUT);
            !(is_known && all_up && (repaired || matches!(wound.node, Node::Scheduler(_))))
        });
        Ok(())
    }

    /// What begins a harm, and what ends it.
    fn choose(&mut self, harm: Harm) -> Result<(Vec<Fault>, Vec<Fault>)> {
        use Fault::*;
        let (lab, seed) = (&self.arena.lab, self.random.random());
        let cut = |side: &[Node], other: &[Node], one_way| {
            (vec![Partition { side: side.to_vec(), other: other.to_vec(), one_way }], vec![Heal])
        };
        let each = |nodes: &[Node], now: fn(Node) -> Fault, later: fn(Node) -> Fault| {
            (nodes.iter().copied().map(now).collect(), nodes.iter().copied().map(later).collect())
        };
        let node = self.victim(harm)?;
        let pair = |now, later| (vec![now], vec![later]);
        Ok(match harm {
            Harm::Kill(Whom::Client) => (vec![Kill(node)], vec![]),
            Harm::Kill(_) => pair(Kill(node), Restart(node)),
            Harm::Restart(_) => (vec![Restart(node)], vec![]),
            Harm::Pause(_) => pair(Pause(node), Resume(node)),
            Harm::Isolate(_) => cut(&[node], &[], false),
            Harm::CutOneWay(_) if self.random.random() => cut(&[node], &[], true),
            Harm::CutOneWay(_) => {
                cut(&Vec::from_iter(lab.shape().nodes().filter(|n| *n != node)), &[node], true)
            }
            Harm::Loss(_) => pair(Loss(node, self.random.random_range(0.02..0.3)), Heal),
            Harm::DiskFull(_) => pair(DiskFull(node, true), DiskFull(node, false)),
            Harm::SlowSync(_) => {
                let delay = Duration::from_millis(self.random.random_range(50..1500));
                pair(SlowSync(node, delay), SlowSync(node, Duration::ZERO))
            }
            Harm::ClockJump(_) => {
                let offset_ms = [-86_400_000, -3_600_000, -5000, 5000, 3_600_000, 86_400_000];
                pair(
                    Clock(node, *offset_ms.choose(&mut self.random).expect("there are some")),
                    Clock(node, 0),
                )
            }
            Harm::Wipe(_) => pair(Wipe(node), Restart(node)),
            Harm::LoseMachine => pair(Destroy(node), Restart(node)),
            Harm::RollBack(_) => (vec![Snapshot(node)], vec![RollBack(node), Restart(node)]),
            Harm::FlipBit(Whom::Worker) => {
                (vec![Corrupt { node, under: "blobs".into(), seed }], vec![])
            }
            Harm::FlipBit(_) => {
                (vec![Kill(node), Corrupt { node, under: "".into(), seed }], vec![Restart(node)])
            }
            Harm::FlipScratchBit => (vec![Corrupt { node, under: "scratch".into(), seed }], vec![]),
            Harm::FlipKeptBit => {
                // Most of what is kept will not be read again.
                let flip = |seed| Corrupt { node, under: "kept".into(), seed };
                ((seed..).take(KEPT_FLIPS).map(flip).collect(), vec![])
            }
            Harm::SlowLink => {
                let rate = lab.shape().port_rate / self.random.random_range(2..=10);
                pair(SlowLink(node, Some(rate)), SlowLink(node, None))
            }
            Harm::SlowReads => pair(
                ReadRate(node, Some(30_000)),
                ReadRate(node, lab.shape().machine(node).read_rate),
            ),
            Harm::PauseBothEnds | Harm::PauseBothEndsPastTheHold => {
                each(&self.ends_of_a_long_transfer()?, Pause, Resume)
            }
            Harm::CutBothEndsFromSchedulers => {
                cut(&self.ends_of_a_long_transfer()?, &self.schedulers(), false)
            }
            Harm::KillSlowSender => {
                let [sender, _] = self.ends_of_a_long_transfer()?;
                (
                    vec![SlowLink(sender, Some(PORT_RATE / 10)), Kill(sender)],
                    vec![SlowLink(sender, None)],
                )
            }
            Harm::CrawlingLink | Harm::PauseCrawlingSender => {
                // A new leader knows nothing of clients, so the one that is paused is a worker.
                let [sender, _] = match harm {
                    Harm::CrawlingLink => self.ends_of_a_long_transfer()?,
                    _ => self.latest_pair()?,
                };
                let rate = self.random.random_range(10_000..80_000) / 8;
                let (mut now, mut later) =
                    pair(SlowLink(sender, Some(rate)), SlowLink(sender, None));
                if harm == Harm::PauseCrawlingSender {
                    now.push(Pause(sender));
                    later.push(Resume(sender));
                }
                (now, later)
            }
            Harm::StallingDisk => {
                let delay = Duration::from_secs(self.random.random_range(3..10));
                let usual_rate = lab.shape().machine(node).read_rate;
                (
                    vec![ReadRate(node, Some(3000)), SlowSync(node, delay)],
                    vec![ReadRate(node, usual_rate), SlowSync(node, Duration::ZERO)],
                )
            }
            Harm::CutPair => {
                let [from, to] = self.latest_pair()?;
                cut(&[from], &[to], self.random.random())
            }
            Harm::CutLeaderFromPeers => cut(&[self.leader], &self.followers(), false),
            Harm::KillManyWorkers => {
                let workers = Vec::from_iter(lab.shape().worker_nodes());
                let third = workers.choose_multiple(&mut self.random, workers.len() / 3);
                each(&Vec::from_iter(third.copied()), Kill, Restart)
            }
            Harm::KillEverything => each(&Vec::from_iter(self.arena.servers()), Kill, Restart),
            Harm::LoseQuorum => {
                let schedulers = self.schedulers();
                let most = schedulers.choose_multiple(&mut self.random, schedulers.len() / 2 + 1);
                let most = Vec::from_iter(most.copied());
                if self.random.random() {
                    each(&most, Kill, Restart)
                } else {
                    each(&most, Pause, Resume)
                }
            }
            Harm::Amnesia => self.prepare_amnesia(node)?,
        })
    }

    /// Leaves a minority behind while the rest commit. Then one of the rest forgets, and the others
    /// die.
    fn prepare_amnesia(&mut self, forgetful: Node) -> Result<(Vec<Fault>, Vec<Fault>)> {
        let mut others = self.schedulers();
        others.retain(|node| *node != forgetful);
        let (behind, witnesses) = others.split_at(others.len() / 2);
        self.arena.lab.fault(Fault::Snapshot(forgetful))?;
        self.arena.lab.fault(Fault::Partition {
            side: behind.to_vec(),
            other: Vec::new(),
            one_way: false,
        })?;
        self.pause(1.0..3.0);
        let forget = if self.random.random() { Fault::RollBack } else { Fault::Wipe };
        let kills = witnesses.iter().copied().map(Fault::Kill);
        let now = kills.chain([forget(forgetful), Fault::Heal, Fault::Restart(forgetful)]);
        Ok((now.collect(), witnesses.iter().copied().map(Fault::Restart).collect()))
    }

    fn victim(&mut self, harm: Harm) -> Result<Node> {
        use Harm::*;
        let node = match harm.whom() {
            Whom::Worker if harm == LoseMachine => self.holder_of_a_fresh_promise()?,
            Whom::Worker => self.latest_pair()?[self.random.random_range(0..2)],
            Whom::Leader => self.leader,
            Whom::Follower => {
                *self.followers().choose(&mut self.random).expect("there are two or more")
            }
            Whom::Client => {
                Node::Client(self.random.random_range(0..self.arena.lab.shape().clients - 1))
            }
        };
        if !harm.loses_data() && harm != Amnesia {
            return Ok(node);
        }
        let of_a_kind = |wound: &mut Wound| {
            std::mem::discriminant(&wound.node) == std::mem::discriminant(&node)
        };
        let earlier = self.wounds.extract_if(.., of_a_kind).next();
        let (node, was_hidden) = earlier.map_or((node, false), |wound| (wound.node, wound.hidden));
        let hidden = harm == FlipBit(Whom::Worker) || (was_hidden && matches!(harm, RollBack(_)));
        self.wounds.push(Wound { node, since: None, hidden });
        Ok(node)
    }

    fn schedulers(&self) -> Vec<Node> {
        self.arena.lab.shape().scheduler_nodes().collect()
    }

    fn followers(&self) -> Vec<Node> {
        self.schedulers().into_iter().filter(|node| *node != self.leader).collect()
    }

    /// Waits a while for a transfer that is under way, has lasted longer than most, and may have
    /// far to go.
    fn ends_of_a_long_transfer(&self) -> Result<[Node; 2]> {
        let (lab, began) = (&self.arena.lab, Instant::now());
        while began.elapsed() < Duration::from_secs(8) {
            let since_ns = unix_ns(SystemTime::now());
            sleep(Duration::from_millis(100));
            let is_long = |it: &Transfer| {
                it.last_ns > since_ns && (PORT_RATE / 2..PORT_RATE).contains(&it.bytes)
            };
            if let Some(transfer) = lab.transfers()?.into_iter().rfind(is_long) {
                return Ok([transfer.from, transfer.to]);
            }
        }
        self.latest_pair()
    }

    /// The two workers between which a packet last passed.
    fn latest_pair(&self) -> Result<[Node; 2]> {
        let mut transfers = self.arena.lab.transfers()?;
        transfers.retain(|it| matches!((it.from, it.to), (Node::Worker(_), Node::Worker(_))));
        let latest = transfers.iter().max_by_key(|transfer| transfer.last_ns);
        Ok(latest.map_or([0, 1].map(Node::Worker), |transfer| [transfer.from, transfer.to]))
    }

    /// Waits a while for a client to learn of a commit, and names the worker whose blob is newest.
    fn holder_of_a_fresh_promise(&self) -> Result<Node> {
        let commits = || self.arena.recorder.history().committed().len();
        let (before, began) = (commits(), Instant::now());
        while commits() == before && began.elapsed() < Duration::from_secs(8) {
            sleep(Duration::from_millis(50));
        }
        let blobs = self.arena.files_under("blobs").into_iter();
        let newest =
            blobs.max_by_key(|(_, file)| file.metadata().and_then(|about| about.modified()).ok());
        Ok(newest.map_or(Node::Worker(0), |(worker, _)| worker))
    }

    fn inflict(&mut self, blow: &mut Blow, faults: &[Fault]) -> Result<()> {
        let lab = &self.arena.lab;
        let is_a_flip =
            matches!(blow.harm, Harm::FlipBit(_) | Harm::FlipScratchBit | Harm::FlipKeptBit);
        if let Some(node) =
            faults.first().and_then(Fault::on_machine).filter(|_| blow.what.is_empty())
        {
            blow.hit = !is_a_flip && lab.usage([node])?.processes > 0;
        }
        for fault in faults {
            if let Fault::Restart(_) = fault
                && blow.harm == Harm::LoseMachine
            {
                // Adopted files are their owner's to restore.
                self.arena.corpus.lay_out(lab)?;
            }
            match (lab.fault(fault.clone()), fault) {
                (Ok(what), Fault::Corrupt { .. }) => {
                    blow.hit = true;
                    blow.what.push(what)
                }
                // There was no file, or it has just gone.
                (Err(error), Fault::Corrupt { .. }) => blow.what.push(format!("{error:#}")),
                (what, _) => blow.what.push(what?),
            }
        }
        Ok(())
    }

    /// If nobody may answer now, asks for long enough that a leader could have been elected.
    fn keep_silence(&mut self, blow: &mut Blow) -> Result<()> {
        let promise = match blow.harm {
            Harm::LoseQuorum => "P5",
            Harm::Amnesia => "P6",
            _ => return Ok(()),
        };
        let began_s = self.arena.recorder.now_s();
        (0..2).try_for_each(|_| self.client.ask(&Ask::Jobs, &[]).map(drop))?;
        let span = began_s..self.arena.recorder.now_s();
        self.arena.recorder.history().silences.push(Silence { span, promise });
        Ok(())
    }

    fn pause(&mut self, seconds: std::ops::Range<f64>) {
        sleep(Duration::from_secs_f64(self.random.random_range(seconds)));
    }
}
