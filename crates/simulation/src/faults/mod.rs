//! Fails each open, read, write, sync and rename of a test in turn, once, with `EIO`.
//!
//! The test runs again in a process that preloads `preload.c`, so the faults also reach libraries and
//! child processes. It needs Linux and `cc`. Only calls through the C library can fail, and opens and
//! renames only by an absolute path.
//!
//! ```no_run
//! # use tovana_simulation::faults::FaultInjector;
//! # let (directory, restore_files, start) = (std::path::Path::new(""), || (), || ());
//! let Some(injector) = FaultInjector::preload("module::test_name") else { return };
//! injector.start_recording(directory);
//! start();
//! for fault in injector.list_faults(3) {
//!     restore_files();
//!     injector.arm_fault(&fault);
//!     start();
//!     let has_fired = injector.disarm_fault();
//!     // Start again, and check that nothing is lost.
//! }
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write as _;
use std::os::unix::fs::FileExt as _;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fmt};

const DIRECTORY_VARIABLE: &str = "TOVANA_FAULT_DIRECTORY";
/// The layout of `struct control`.
const MODE_OFFSET: u64 = 0;
const COUNT_OFFSET: u64 = 8;
const PATTERN_OFFSET: u64 = 16;
const CONTROL_BYTES: usize = 16 + 4_096;
/// `tempfile` appends random characters to these.
const TEMPORARY_PREFIXES: [&str; 2] = [".tmp", ".staging"];

enum Mode {
    Idle = 0,
    Record = 1,
    Fail = 2,
}

/// One call that fails.
#[derive(Clone, Debug)]
pub struct Fault {
    /// A glob pattern for `OPERATION PATH`, such as `read */log/*.jnl`. The operations are `open`,
    /// `read`, `write`, `sync` and `rename`.
    pub pattern: String,
    /// Which of the matching calls fails, from 0.
    pub call_index: u64,
}

pub struct FaultInjector {
    control: File,
    trace_path: PathBuf,
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "call {} of `{}`", self.call_index, self.pattern)
    }
}

impl FaultInjector {
    /// Returns the injector in the preloading process. In the test's original process, it runs the
    /// test `test_name` in such a process, and returns `None`.
    ///
    /// # Panics
    /// If that test fails, or if `test_name` is not the full name of a test that calls this function.
    pub fn preload(test_name: &str) -> Option<Self> {
        let Some(directory) = env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) else {
            run_preloaded_test(test_name);
            return None;
        };
        let control = File::options().read(true).write(true).open(directory.join("control"));
        let trace_path = directory.join("trace");
        fs::write(&trace_path, []).unwrap();
        Some(Self { control: control.unwrap(), trace_path })
    }

    /// Records the calls on `directory` and the files under it, until [`Self::list_faults`].
    pub fn start_recording(&self, directory: &Path) {
        fs::write(&self.trace_path, []).unwrap();
        self.configure(Mode::Record, &format!("* {}*", directory.display()), 0);
    }

    /// Ends the recording, and returns a fault for each recorded call. Of the calls with the same
    /// operation and file, it returns `max_count_per_file`, evenly spaced from the first to the last.
    pub fn list_faults(&self, max_count_per_file: u64) -> Vec<Fault> {
        self.set_mode(Mode::Idle);
        let mut call_counts = BTreeMap::<_, u64>::new();
        for line in fs::read_to_string(&self.trace_path).unwrap().lines() {
            *call_counts.entry(build_pattern(line)).or_default() += 1;
        }
        let select_faults = |(pattern, call_count): (String, u64)| {
            let count = call_count.min(max_count_per_file);
            (0..count).map(move |index| Fault {
                pattern: pattern.clone(),
                call_index: index * (call_count - 1) / (count - 1).max(1),
            })
        };
        call_counts.into_iter().flat_map(select_faults).collect()
    }

    /// Counts the calls from now on, in all processes together.
    pub fn arm_fault(&self, fault: &Fault) {
        self.configure(Mode::Fail, &fault.pattern, fault.call_index + 1);
    }

    pub fn has_fired(&self) -> bool {
        let mut bytes = [0; 8];
        self.control.read_exact_at(&mut bytes, COUNT_OFFSET).unwrap();
        i64::from_ne_bytes(bytes) <= 0
    }

    /// Returns whether the call has failed. A run may make fewer calls than the recorded one.
    pub fn disarm_fault(&self) -> bool {
        self.set_mode(Mode::Idle);
        self.has_fired()
    }

    fn configure(&self, mode: Mode, pattern: &str, remaining_count: u64) {
        self.set_mode(Mode::Idle);
        self.control.write_all_at(&remaining_count.to_ne_bytes(), COUNT_OFFSET).unwrap();
        self.control.write_all_at(format!("{pattern}\0").as_bytes(), PATTERN_OFFSET).unwrap();
        self.set_mode(mode);
    }

    fn set_mode(&self, mode: Mode) {
        self.control.write_all_at(&(mode as u64).to_ne_bytes(), MODE_OFFSET).unwrap();
    }
}

fn build_pattern(line: &str) -> String {
    let replace_name = |name| match TEMPORARY_PREFIXES.iter().find(|it| str::starts_with(name, *it))
    {
        Some(prefix) => format!("{prefix}*"),
        None => name.to_owned(),
    };
    Vec::from_iter(line.split('/').map(replace_name)).join("/")
}

fn run_preloaded_test(test_name: &str) {
    // The system's temporary directory may forbid executable mappings.
    let executable = env::current_exe().unwrap();
    let directory = tempfile::tempdir_in(executable.parent().unwrap()).unwrap();
    let library = directory.path().join("preload.so");
    let mut compiler = Command::new("cc")
        .args(["-Wall", "-Wextra", "-shared", "-fPIC", "-x", "c", "-", "-ldl", "-o"])
        .arg(&library)
        .stdin(Stdio::piped())
        .spawn()
        .expect("cannot run cc");
    compiler.stdin.take().unwrap().write_all(include_bytes!("preload.c")).unwrap();
    assert!(compiler.wait().unwrap().success(), "cannot compile preload.c");
    fs::write(directory.path().join("control"), [0; CONTROL_BYTES]).unwrap();
    let status = Command::new(executable)
        .args(["--exact", test_name, "--nocapture", "--include-ignored"])
        .env("LD_PRELOAD", library)
        .env(DIRECTORY_VARIABLE, directory.path())
        .status();
    assert!(status.unwrap().success(), "test {test_name} failed under the fault injector");
    let has_run = directory.path().join("trace").exists();
    assert!(has_run, "no test with the name {test_name} calls FaultInjector::preload");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_recorded_call_fails_once_in_this_process_and_in_a_child() {
        let name = "faults::tests::each_recorded_call_fails_once_in_this_process_and_in_a_child";
        let Some(injector) = FaultInjector::preload(name) else { return };
        let directory = tempfile::tempdir().unwrap();
        let [source, destination] = ["a", "b"].map(|name| directory.path().join(name));
        let access_files = || {
            let mut file = File::create(&source)?;
            file.write_all(b"1").and_then(|()| file.write_all_at(b"2", 1))?;
            file.sync_data().and_then(|()| fs::rename(&source, &destination))?;
            fs::read(&destination)
        };
        injector.start_recording(directory.path());
        access_files().unwrap();
        let faults = injector.list_faults(u64::MAX);
        for operation in ["open", "read", "write", "sync", "rename"] {
            assert!(faults.iter().any(|fault| fault.pattern.starts_with(operation)), "{operation}");
        }
        for fault in faults {
            injector.arm_fault(&fault);
            assert_eq!(access_files().unwrap_err().raw_os_error(), Some(5), "{fault}");
            assert_eq!(access_files().unwrap(), b"12");
            assert!(injector.disarm_fault());
        }
        injector.arm_fault(&Fault { pattern: "read */b".to_owned(), call_index: 0 });
        assert!(!Command::new("head").arg(&destination).output().unwrap().status.success());
        assert!(injector.disarm_fault());
    }
}
