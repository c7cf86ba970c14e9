// The process's one network thread. It takes some 200 ms to start, so clients share it, and it outlasts the last by a while:
// a handler that makes a client for each job then pays for that only once.
import { Worker } from "node:worker_threads";
import type { Start } from "./thread/messages.js";
import source from "./thread/source.js";

const KEPT_FOR_MS = 60_000;

const clients = new Set<(error: unknown) => void>();
let thread: Worker | undefined;
let ending: NodeJS.Timeout | undefined;

/** Has the thread serve a client until its port closes. `onFailure` hears if the thread dies first. It returns a way to leave. */
export function joinNetworkThread(start: Start, onFailure: (error: unknown) => void): () => void {
  clearTimeout(ending);
  clients.add(onFailure);
  (thread ??= startThread()).postMessage(start, [start.port]);
  return () => {
    if (clients.delete(onFailure) && clients.size === 0) ending = setTimeout(endThread, KEPT_FOR_MS).unref();
  };
}

const PRELOADS = /(?<=^|\s)(-r|--require|--import|--loader|--experimental-loader)(=|\s+)("[^"]*"|\S+)/g;

function startThread(): Worker {
  // The program's own flags, such as --input-type or a loader, are not meant for this thread. Nor are the modules that it preloads.
  const env = { ...process.env, NODE_OPTIONS: process.env.NODE_OPTIONS?.replace(PRELOADS, "") ?? "" };
  const started = new Worker(new URL(`data:text/javascript;base64,${Buffer.from(source).toString("base64")}`), { execArgv: [], env });
  started.on("error", (error) => {
    if (thread !== started) return;
    const failed = [...clients];
    clients.clear();
    thread = undefined;
    for (const tell of failed) tell(error);
  });
  started.unref();
  return started;
}

function endThread(): void {
  void thread?.terminate();
  thread = undefined;
}
