//! The commands that run a lab by hand.

/// The lab's own commands.
#[derive(Debug, clap::Subcommand)]
pub enum Command {}

impl Command {
    /// Runs it.
    pub fn run(self) -> anyhow::Result<std::process::ExitCode> {
        match self {}
    }
}
