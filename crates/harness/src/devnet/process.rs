//! One node of a devnet: a child process, and the replica process that it may have started.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context as _;
use rustix::process::{Pid, Signal, kill_process_group};

/// Killed when dropped. If the parent is killed instead, the child sees its input close, and exits.
pub(super) struct NodeProcess {
    child: Child,
    killed_replica: Option<Pid>,
    /// A failed write in the background may end the process some time later.
    pub had_full_disk: bool,
}

impl NodeProcess {
    pub fn spawn(mut command: Command, log_path: &Path) -> anyhow::Result<Self> {
        let log = File::options().create(true).append(true).open(log_path)?;
        command.arg("--exit-with-stdin").stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        command.process_group(0);
        let program = command.get_program().display().to_string();
        let child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        Ok(Self { child, killed_replica: None, had_full_disk: false })
    }

    pub fn send_signal(&mut self, signal: Signal) -> anyhow::Result<()> {
        // Once reaped, the process identifier may belong to another program.
        if self.get_exit_status().is_none() {
            if signal == Signal::KILL {
                self.killed_replica = self.killed_replica.or(self.find_replica_pid());
            }
            kill_process_group(self.get_pid(), signal)?;
        }
        Ok(())
    }

    /// Makes each write at or beyond this offset of a file fail.
    #[cfg(target_os = "linux")]
    pub fn limit_file_size(&mut self, byte_count: Option<u64>) -> anyhow::Result<()> {
        use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
        if self.get_exit_status().is_none() {
            let maximum = getrlimit(Resource::Fsize).maximum;
            let limit = Rlimit { current: byte_count.or(maximum), maximum };
            prlimit(Some(self.get_pid()), Resource::Fsize, limit)?;
            // A replica that starts later inherits the limit, and this one may have just exited.
            if let Some(replica) = self.find_replica_pid() {
                prlimit(Some(replica), Resource::Fsize, limit).ok();
            }
        }
        Ok(())
    }

    #[cfg(not(target_os = "linux"))]
    pub fn limit_file_size(&mut self, _: Option<u64>) -> anyhow::Result<()> {
        anyhow::bail!("only Linux can limit the file size of another process")
    }

    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Needs Linux's `/proc`.
    pub fn find_replica_pid(&self) -> Option<Pid> {
        let path = format!("/proc/{0}/task/{0}/children", self.child.id());
        Pid::from_raw(std::fs::read_to_string(path).ok()?.split(' ').next()?.parse().ok()?)
    }

    /// Returns the sum of both processes' peak resident set sizes, on systems with Linux's `/proc`.
    pub fn read_peak_memory_bytes(&self) -> Option<u64> {
        let read_peak_kib =
            |pid| read_status_field(pid, "VmHWM:")?.strip_suffix(" kB")?.parse().ok();
        let replica_kib: u64 = self.find_replica_pid().and_then(read_peak_kib).unwrap_or(0);
        Some((read_peak_kib(self.get_pid())? + replica_kib) * 1024)
    }

    /// Returns the CPU time of both processes, on systems with Linux's `/proc`.
    pub fn read_cpu_time(&self) -> Option<Duration> {
        let read_time = |pid: Pid| {
            let status =
                std::fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
            // The user and system times, in ticks of 10 ms, follow the 11 fields after the name.
            let ticks = status.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
            ticks
                .map(|it| Some(Duration::from_millis(10 * it.parse::<u64>().ok()?)))
                .sum::<Option<Duration>>()
        };
        Some(read_time(self.get_pid())? + read_time(self.find_replica_pid()?)?)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.send_signal(Signal::KILL);
        let _ = self.child.wait();
        // The caller may go on to change the node's files.
        while self.killed_replica.is_some_and(is_process_running) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// A zombie whose threads have all ended holds no file and no port. On a busy machine, a thread of
/// another process can get the identifier of an exited one within seconds.
pub fn is_process_running(pid: Pid) -> bool {
    let has_threads = read_status_field(pid, "State:")
        .is_some_and(|it| !it.starts_with(['Z', 'X']))
        || read_status_field(pid, "Threads:").is_some_and(|count| count != "1");
    has_threads && read_status_field(pid, "Tgid:") == Some(pid.as_raw_nonzero().to_string())
}

fn read_status_field(pid: Pid, name: &str) -> Option<String> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero())).ok()?;
    Some(status.lines().find_map(|line| line.strip_prefix(name))?.trim().to_owned())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn identifier_of_a_thread_is_no_running_process() {
        assert!(is_process_running(rustix::process::getpid()));
        let check_own_thread = || {
            let path = std::fs::read_link("/proc/thread-self").unwrap();
            let thread_id = path.file_name().unwrap().to_str().unwrap().parse().unwrap();
            is_process_running(Pid::from_raw(thread_id).unwrap())
        };
        assert!(!std::thread::spawn(check_own_thread).join().unwrap());
    }
}
