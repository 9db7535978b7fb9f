//! Writes to a stream from a thread of its own, so that a stalled reader delays no deadline.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

/// Lines beyond this backlog are dropped.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// A process must exit even if its reader never returns, or its supervisor could not restart it.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

enum Message {
    Line(Vec<u8>),
    Flush(Sender<()>),
}

#[derive(Default)]
struct Counters {
    queued_bytes: AtomicUsize,
    dropped_lines: AtomicUsize,
}

#[derive(Clone)]
pub struct OutputQueue {
    sender: Sender<Message>,
    counters: Arc<Counters>,
}

impl OutputQueue {
    /// Ignores the errors of `stream`, so that a closed pipe or a full disk stops no node.
    pub fn start(mut stream: impl Write + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::channel();
        let queue = Self { sender, counters: Arc::default() };
        let counters = queue.counters.clone();
        std::thread::spawn(move || {
            for message in receiver {
                match message {
                    Message::Flush(reply) => drop(reply.send(())),
                    Message::Line(line) => {
                        let _ = stream.write_all(&line);
                        if counters.queued_bytes.fetch_sub(line.len(), Ordering::Relaxed)
                            == line.len()
                            && let line_count @ 1.. =
                                counters.dropped_lines.swap(0, Ordering::Relaxed)
                        {
                            tracing::warn!(
                                line_count,
                                "dropped output, because its reader stalled"
                            );
                        }
                    }
                }
            }
        });
        queue
    }

    /// Queues `line` whatever the backlog.
    pub fn push_line(&self, line: impl Into<Vec<u8>>) {
        let line = line.into();
        self.counters.queued_bytes.fetch_add(line.len(), Ordering::Relaxed);
        let _ = self.sender.send(Message::Line(line));
    }

    /// Waits until the queued lines are written, for at most [`FLUSH_TIMEOUT`].
    pub fn flush_lines(&self) {
        let (reply, receiver) = mpsc::channel();
        let _ = self.sender.send(Message::Flush(reply));
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}

/// Each call takes one whole line, and never blocks.
impl Write for OutputQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.counters.queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES {
            self.push_line(line);
        } else {
            self.counters.dropped_lines.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_reader_blocks_no_writer_and_loses_no_fatal_error() {
        let (reader, writer) = io::pipe().unwrap();
        let mut queue = OutputQueue::start(writer);
        let line = "x".repeat(1_023) + "\n";
        for _ in 0..2 * MAX_QUEUED_BYTES / line.len() {
            queue.write_all(line.as_bytes()).unwrap();
        }
        queue.push_line("error: fatal\n");
        drop(queue);
        let text = io::read_to_string(reader).unwrap();
        assert!((MAX_QUEUED_BYTES..MAX_QUEUED_BYTES * 3 / 2).contains(&text.len()));
        assert!(text.ends_with("x\nerror: fatal\n"));
    }
}
