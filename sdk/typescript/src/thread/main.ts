// The network thread. It owns the connections and the leases, so that whatever blocks the
// caller's event loop can neither cost a lease nor make a healthy node look silent.
import { parentPort } from "node:worker_threads";
import { Client } from "./client.js";
import type { Start } from "./messages.js";

parentPort?.on("message", ({ settings, port }: Start) => new Client(settings, port));
