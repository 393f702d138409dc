//! A folder in which to run jobs, and the shell commands that they are compared with.

use sluice_mapreduce::*;
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

pub struct Fixture {
    folder: TempDir,
    pub host: Host,
    pub memory_bytes: usize,
}

impl Fixture {
    pub fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let host =
            Host { allow_programs: true, folder: folder.path().join("job"), ..Host::default() };
        Fixture { folder, host, memory_bytes: 32 << 20 }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> String {
        std::fs::write(self.path(name), contents).unwrap();
        self.path(name).display().to_string()
    }

    /// What a command prints. A missing tool fails the test.
    pub fn shell(&self, command: &str) -> Vec<u8> {
        let mut bash = Command::new("bash");
        bash.args(["-eo", "pipefail", "-c", command])
            .current_dir(self.folder.path())
            .env("LC_ALL", "C");
        let output = bash.output().unwrap();
        assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    pub fn open(&self, arguments: &[&str]) -> Result<Box<dyn Job>> {
        let registry = sluice_jobs::registry();
        registry.open(&registry.prepare_line(arguments, &[])?, &self.host)
    }

    /// The job's output files, joined in order of their names.
    pub fn run(&self, arguments: &[&str], inputs: &[&str], split_bytes: u64) -> Result<Vec<u8>> {
        let job = self.open(arguments)?;
        let [work, out] = [(); 2].map(|()| TempDir::new_in(self.folder.path()).unwrap());
        let workspace = Workspace::new(work.path().into(), self.memory_bytes);
        let options = LocalOptions { threads: 4, workspace, split_bytes: Some(split_bytes) };
        let inputs: Vec<_> = inputs.iter().map(|name| self.path(name)).collect();
        job.assemble(&run_locally(&*job, &inputs, &options, &|_| ())?.parts, out.path())?;
        assert_eq!(work.path().read_dir().unwrap().count(), 0, "temporary files were left");
        let mut files: Vec<_> =
            out.path().read_dir().unwrap().map(|file| file.unwrap().path()).collect();
        files.sort();
        Ok(files.iter().flat_map(|file| std::fs::read(file).unwrap()).collect())
    }

    /// Whether the job maps the second half of a file by itself.
    pub fn is_divisible(&self, arguments: &[&str], file: Vec<u8>) -> bool {
        let workspace = &Workspace::new(self.folder.path().into(), self.memory_bytes);
        let (file_bytes, range) = (file.len() as u64, file.len() as u64 / 2..file.len() as u64);
        let split =
            InputSplit { name: "half", file: &file, file_bytes, range, first: None, workspace };
        map(&*self.open(arguments).unwrap(), &split, None).err() != Some(Failure::Indivisible)
    }

    #[track_caller]
    pub fn expect(
        &self,
        arguments: &[&str],
        inputs: &[&str],
        split_sizes: &[u64],
        expected: &[u8],
    ) {
        assert!(!expected.is_empty());
        for &split_bytes in split_sizes {
            let output = self.run(arguments, inputs, split_bytes).unwrap();
            assert!(
                output == expected,
                "{arguments:?} on {inputs:?} differs with splits of {split_bytes} bytes"
            );
        }
    }
}

pub const WHOLE: u64 = u64::MAX;
