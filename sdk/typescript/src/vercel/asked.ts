// The ledger quotes no request, since it cannot tell a secret from a hotel's name. An adapter can: a model may see the fields of its own tools' schemas.
import { asSchema } from "ai";
import { data } from "../advice.js";
import { type Claim, isSameName } from "../claim.js";
import { nameOf } from "../provider.js";
import { foresight } from "../tool.js";
import type { Toolbox } from "./members.js";

const CLAIMS_SHOWN = 5;

/** Adds to a text for the model what the claims that it names were asked for with. */
export async function withRequests(text: string, claims: readonly Claim[], toolbox: Toolbox): Promise<string> {
  const named = new Map(claims.filter(({ token }) => text.includes(token)).map((claim) => [claim.token, claim]));
  const lines = [...named.values()].slice(0, CLAIMS_SHOWN).map(async (claim) => {
    const fields = await fieldsOf(claim, toolbox);
    const shown = JSON.stringify(Object.fromEntries(fields), (_, value: unknown) => (typeof value === "bigint" ? String(value) : value));
    return fields.length > 0 ? [`Token ${claim.token} was asked for with ${data(shown)}`] : [];
  });
  return [text, ...(await Promise.all(lines)).flat()].join("\n");
}

/** The request's fields that are in the schema of a tool which would make such a claim from it. */
async function fieldsOf({ request, provider, intent }: Claim, { tools = {}, toolsContext }: Toolbox): Promise<[string, unknown][]> {
  if (typeof request !== "object" || request === null) return [];
  const maker = Object.entries(tools).find(([name, { execute }]) => {
    try {
      const effect = execute && foresight.get(execute)?.(request, toolsContext?.[name]);
      return effect && nameOf(effect.provider) === provider && isSameName(effect.intent.kind, intent.kind);
    } catch {
      return false; // It takes other arguments.
    }
  });
  const { properties = {} } = maker ? await asSchema(maker[1].inputSchema).jsonSchema : {};
  return Object.entries(request).filter(([name]) => Object.hasOwn(properties, name));
}
