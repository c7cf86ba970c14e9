// A schema may transform a call's input, and the AI SDK shows only the outcome. A call that is parsed again on a
// resume must start from what the model wrote, so that is noted as it passes.
import { asSchema, jsonSchema, type Tool, type ToolSet } from "ai";

type Refine = (input: unknown) => unknown;

/** Those of the AI SDK's options that make a call's input from what the model wrote. */
export interface Parsers {
  tools?: ToolSet;
  experimental_refineToolInput?: Record<string, Refine | undefined>;
}

export class WrittenInputs {
  readonly #noted: { tool: string; input: unknown; written: unknown }[] = [];

  readonly asWritten = (tool: string, input: unknown): unknown => this.#noted.findLast((noted) => noted.tool === tool && noted.input === input)?.written ?? input;

  /** Returns settings that parse as the given ones do. */
  noting<Settings extends Parsers>(settings: Settings): Settings {
    const { tools, experimental_refineToolInput: refiners } = settings;
    return {
      ...settings,
      ...(tools && { tools: mapValues(tools, (name, tool) => this.#notingTool(name, tool)) }),
      ...(refiners && { experimental_refineToolInput: mapValues(refiners, (name, refine) => refine && this.#notingRefiner(name, refine)) }),
    };
  }

  #notingTool(name: string, tool: Tool): Tool {
    if (!tool.execute) return tool;
    const schema = asSchema(tool.inputSchema);
    const validate = async (input: unknown) => {
      const written = structuredClone(input); // A schema may change its input in place.
      const checked = (await schema.validate?.(input)) ?? { success: true as const, value: input };
      if (checked.success) this.#noted.push({ tool: name, input: checked.value, written });
      return checked;
    };
    return { ...tool, inputSchema: jsonSchema(() => schema.jsonSchema, { validate }) };
  }

  #notingRefiner(tool: string, refine: Refine): Refine {
    return async (input) => {
      const refined: unknown = await refine(input);
      this.#noted.push({ tool, input: refined, written: this.asWritten(tool, input) });
      return refined;
    };
  }
}

function mapValues<T>(record: Record<string, T>, change: (name: string, value: T) => T): Record<string, T> {
  return Object.fromEntries(Object.entries(record).map(([name, value]) => [name, change(name, value)]));
}
