//! Raft's messages, as calls by a [`PeerClient`].

use crate::MemberId;
use crate::catch_up::VOTE_LIFETIME;
use crate::peers::{Call, PeerClient, Peers, Reply};
use crate::raft::{Snapshot, Types, Vote};
use bytes::Bytes;
use futures_util::future::join_all;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use std::io;
use std::time::Instant;

impl PeerClient {
    fn refuse_while_standing_back(&self) -> Result<(), Unreachable<Types>> {
        match self.peers.is_standing_back() {
            true => Err(unreachable(io::Error::other("this scheduler is giving way"))),
            false => Ok(()),
        }
    }

    async fn ask_for_vote(&mut self, call: Call) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(call).await.map_err(unreachable)? {
            Reply::Vote(response) => Ok(response),
            other => Err(unreachable(other.unexpected()).into()),
        }
    }

    /// Whether all of these voters have shown, within [`VOTE_LIFETIME`], that they remember their
    /// vote. It is then as good as one that they have just given.
    async fn still_vote_for(&self, candidate: &Vote, voters: Vec<MemberId>) -> bool {
        let asked = Instant::now();
        let remembers = async |voter| match self.peers.client(voter).call(Call::Position).await {
            Ok(Reply::Position(position)) => position.has_voted_for(candidate),
            _ => false,
        };
        let answers = join_all(voters.into_iter().map(remembers)).await;
        answers.into_iter().all(|remembers| remembers) && asked.elapsed() <= VOTE_LIFETIME
    }
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = PeerClient;

    async fn new_client(&mut self, to: MemberId, _: &EmptyNode) -> PeerClient {
        self.client(to)
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.refuse_while_standing_back()?;
        let has_entries = !request.entries.is_empty();
        if has_entries {
            self.set_lacks_entries(true);
        }
        match self.call(Call::Append(request)).await.map_err(unreachable)? {
            Reply::Appended(last) => {
                self.note_following();
                if has_entries {
                    self.set_lacks_entries(false);
                }
                Ok(Ok(last))
            }
            Reply::Conflict(log_id) => Ok(Err(AppendError::Conflict { log_id, hint: None })),
            Reply::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote))),
            other => Err(unreachable(other.unexpected()).into()),
        }
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // Every campaign begins with this, so refusing it here puts the campaign off.
        self.refuse_while_standing_back()?;
        let too_soon = || unreachable(io::Error::other("an election is waiting for slow disks"));
        if self.peers.awaits_election() {
            return Err(too_soon().into());
        }
        let response = self.ask_for_vote(Call::PreVote(request)).await?;
        if self.peers.awaits_election() { Err(too_soon().into()) } else { Ok(response) }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let candidate = request.vote;
        let response = self.ask_for_vote(Call::Vote(request)).await?;
        if !response.vote_granted {
            return Ok(response);
        }
        // This vote may complete a quorum with those that were counted before it.
        let voters = self.peers.note_vote(self.to, candidate.leader_id.term);
        if self.vote_age() > VOTE_LIFETIME && !self.still_vote_for(&candidate, voters).await {
            return Err(unreachable(io::Error::other(
                "a vote came so late that it may be forgotten",
            ))
            .into());
        }
        Ok(response)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        // Only the successor need be told. The others learn it from its request for their votes.
        if *request.to_node_id() != self.to {
            return Ok(Ok(()));
        }
        match self.call(Call::HandOver(request)).await.map_err(unreachable)? {
            Reply::Noted(()) => Ok(Ok(())),
            other => Err(unreachable(other.unexpected()).into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let call = self.call(Call::Snapshot(vote, meta, snapshot));
        tokio::select! {
            closed = cancel => Err(closed.into()),
            reply = call => match reply.map_err(unreachable)? {
                Reply::Installed(vote) => Ok(SnapshotResponse::new(vote)),
                other => Err(unreachable(other.unexpected()).into()),
            },
        }
    }
}
