// How intentledger/testing watches a client. No other client has a probe.

export const POINTS = ["before_call", "after_call", "after_commit"] as const;

/**
 * Where in a provider call an attempt is halted. At "before_call" the claim is granted and the tool's function has not started.
 * At "after_call" it has returned and the ledger has not been told. At "after_commit" the agent has yet to hear of the commit.
 */
export type Point = (typeof POINTS)[number];

/** Returns once the call may go on from the point. */
export type PassPoint = (point: Point) => Promise<void>;

export interface Probe {
  begun(attempt: { task: string; step: string; epoch: bigint }): void;
  /** Hears of a provider call that is about to be made. */
  calling(): PassPoint;
}
