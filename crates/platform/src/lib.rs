//! The services that differ between an operating system and a JavaScript host.
//!
//! On an operating system they are Tokio's, so tests can pause the clock. In WebAssembly they are
//! the host's `performance.now`, `setTimeout`, event loop and `fetch`.
//!
//! Every future here is `Send` on both platforms, so callers need no conditional bounds. JavaScript
//! values are wrapped in a `SendWrapper` for that, which is sound because the module has one thread.

pub mod http;
pub mod time;

/// Runs `task` in the background, and discards its output.
pub fn spawn(task: impl Future<Output: Send> + Send + 'static) {
    #[cfg(not(target_family = "wasm"))]
    tokio::spawn(task);
    #[cfg(target_family = "wasm")]
    wasm_bindgen_futures::spawn_local(async move { drop(task.await) });
}
