// The agency as an MCP server, the proxy's configuration for it, and an agent's host. Both ends use the official SDK.
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StdioClientTransport } from "@modelcontextprotocol/sdk/client/stdio.js";
import { McpServer } from "@modelcontextprotocol/sdk/server/mcp.js";
import { StreamableHTTPServerTransport } from "@modelcontextprotocol/sdk/server/streamableHttp.js";
import { z } from "zod";
import { type Agency, PRICES, Refusal } from "./agency.js";
import { ADDR, BIN, DIR, named, PORT } from "./kit.js";

export type Tools = Record<string, [z.ZodRawShape, (args: any) => unknown]>;
export const [text, whole] = [z.string(), z.number().int()];

/** Serves the agency's tools, and `more`, over streamable HTTP. */
export async function serveMcp(agency: Agency, more: Tools = {}): Promise<void> {
  const cancel: Tools[string] = [{ id: text }, (args) => ({ status: agency.cancel(args) })];
  const tools: Tools = {
    book_flight: [{ trip: text, flight: text, reference: text }, (args) => agency.sell({ ...args, shop: "air", what: args.flight, cents: PRICES[args.flight] })],
    book_hotel: [{ trip: text, hotel: text, check_in: text, check_out: text, reference: text }, (args) => agency.sell({ ...args, shop: "hotels", what: args.hotel, cents: PRICES[args.hotel] })],
    pay: [{ trip: text, cents: whole, reference: text }, (args) => agency.sell({ ...args, shop: "cards", what: "charge" })],
    refund_part: [{ id: text, return_id: text, cents: whole, reference: text }, (args) => agency.change({ ...args, delta: -args.cents })],
    find_or_bar: [{ reference: text }, (args) => agency.findOrBar(args) ?? { status: "barred" }],
    cancel_flight: cancel,
    cancel_hotel: cancel,
    refund_all: cancel,
    ...more,
  };
  const http = createServer(async (request, response) => {
    if (request.method !== "POST") return void response.writeHead(405).end();
    const server = new McpServer({ name: "agency", version: "1" });
    for (const [name, [inputSchema, act]] of Object.entries(tools)) {
      server.registerTool(name, { inputSchema }, async (args: unknown) => {
        try {
          const answer = (await act(args)) as Record<string, unknown>;
          return { content: [{ type: "text", text: JSON.stringify(answer) }], structuredContent: answer };
        } catch (error) {
          return { isError: true, content: [{ type: "text", text: error instanceof Refusal ? `refused: ${error.message}` : String(error) }] };
        }
      });
    }
    const transport = new StreamableHTTPServerTransport({ sessionIdGenerator: undefined, enableJsonResponse: true });
    response.on("close", () => void server.close());
    await server.connect(transport);
    await transport.handleRequest(request, response);
  });
  http.keepAliveTimeout = 600_000;
  await once(http.listen(PORT + 1, "127.0.0.1"), "listening");
}

/** In the manner of mcp.md, with fencing providers. Each call gives a new copy, which a case may change. */
export function config(): any {
  const declined = () => [{ error: true, text: "^refused" }];
  const done = () => [{ path: "id" }];
  const provider = (tool: string) => ({
    check: { tool: "find_or_bar", arguments: { reference: "{token}" }, exists: [{ path: "id" }], barred: [{ path: "status", equals: "barred" }] },
    cancel: {
      tool,
      arguments: { id: "{result.id}" },
      cancelled: [{ path: "status", equals: "cancelled" }, { path: "status", equals: "not found" }],
      kept: [{ path: "status", equals: "not refundable" }],
    },
  });
  return {
    upstream: { url: `http://127.0.0.1:${PORT + 1}` },
    task: "{env.TRIP_ID}",
    tools: {
      book_flight: { provider: named("air"), kind: "flight", token: "reference", done: done(), declined: declined() },
      book_hotel: { provider: named("hotels"), kind: "lodging", from: "{args.check_in}", until: "{args.check_out}", token: "reference", done: done(), declined: declined() },
      pay: { provider: named("cards"), kind: "payment", purpose: "charge", currency: "usd", needs: [{ kind: "lodging" }], amount: "{args.cents}", decimals: 0, token: "reference", done: done(), declined: declined() },
      refund_part: { provider: named("cards"), kind: "payment", purpose: "refund", of: { id: "{result.id}" }, key: "{args.return_id}", amount: "{args.cents}", decimals: 0, token: "reference", done: done(), declined: declined() },
    },
    providers: { [named("air")]: provider("cancel_flight"), [named("hotels")]: provider("cancel_hotel"), [named("cards")]: provider("refund_all") },
  };
}

export const STAY = { check_in: "2030-05-03", check_out: "2030-05-06" };

export interface Answer {
  ok: boolean;
  text: string;
  /** The provider's id, if the answer shows one. */
  id?: string;
}

export const brief = ({ ok, text }: Answer) => `${ok ? "done" : "refused"} "${text.slice(0, 70)}"`;

/** One run of an agent, with a proxy of its own. */
export class Host {
  private constructor(
    private readonly client: Client,
    readonly pid: number,
  ) {}

  static async start(settings: object, env: Record<string, string>): Promise<Host> {
    const file = join(DIR, `mcp-${randomUUID()}.json`);
    writeFileSync(file, JSON.stringify(settings));
    const transport = new StdioClientTransport({ command: BIN, args: ["mcp", "--config", file, "--addr", ADDR], env });
    const client = new Client({ name: "host", version: "1" });
    await client.connect(transport);
    return new Host(client, transport.pid!);
  }

  async call(name: string, args: Record<string, unknown>): Promise<Answer> {
    try {
      const result = await this.client.callTool({ name, arguments: args });
      const text = (result.content as { text?: string }[]).map((part) => part.text).join(" ");
      return { ok: !result.isError, text, id: /S\d{4,}/.exec(text)?.[0] };
    } catch (error) {
      return { ok: false, text: String(error) };
    }
  }

  kill = () => void process.kill(this.pid, "SIGKILL");
  close = () => this.client.close();
}
