// Serves a stdio MCP server over HTTP, which is all that the conformance suite speaks. Each session
// gets a process of its own, with SESSION_ID set. Messages pass unchanged.
//
// Usage: node bridge.mjs PORT COMMAND [ARGUMENT...]
import { randomUUID } from "node:crypto";
import process from "node:process";
import { StdioClientTransport } from "@modelcontextprotocol/sdk/client/stdio.js";
import { createMcpExpressApp } from "@modelcontextprotocol/sdk/server/express.js";
import { StreamableHTTPServerTransport } from "@modelcontextprotocol/sdk/server/streamableHttp.js";

const [port, command, ...args] = process.argv.slice(2);
const sessions = new Map();

async function newSession() {
  const id = randomUUID();
  const server = new StdioClientTransport({ command, args, env: { SESSION_ID: id } });
  const client = new StreamableHTTPServerTransport({ sessionIdGenerator: () => id });
  const unanswered = new Set();
  client.onmessage = (message) => {
    if ("method" in message && "id" in message) unanswered.add(message.id);
    server.send(message).catch(report);
  };
  server.onmessage = (message) => {
    if (!("method" in message)) unanswered.delete(message.id);
    // Stdio does not say which request a message belongs to, so it goes on the newest one's stream.
    client.send(message, { relatedRequestId: [...unanswered].at(-1) }).catch(report);
  };
  await server.start();
  sessions.set(id, client);
  return client;
}

function report(error) {
  process.stderr.write(`${error}\n`);
}

const app = createMcpExpressApp();
app.all("/mcp", async (request, response) => {
  const session = sessions.get(request.headers["mcp-session-id"]) ?? (await newSession());
  await session.handleRequest(request, response, request.body);
});
app.listen(Number(port), "127.0.0.1");
