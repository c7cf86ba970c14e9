import { isMessage } from "@bufbuild/protobuf";
import { Reason } from "../gen/intentledger/v1/ledger_pb.js";
import { type ImportRequest, ImportResponseSchema, Review } from "../gen/intentledger/v1/review_pb.js";
import { ErrorSchema } from "../gen/intentledger/v1/stream_pb.js";
import { now, sleep } from "../signals.js";
import type { Cluster } from "./cluster.js";
import { CODES, type Reply, type Settings } from "./messages.js";

const RETRY_EVERY_MS = 100;
const FINAL = [CODES.invalid_argument, CODES.not_found, CODES.failed_precondition, CODES.permission_denied];

/** Sends an Import until it has a final answer. The stream does not carry imports, so each is a call of its own. */
export async function importEffect(cluster: Cluster, { retryMs }: Settings, effect: ImportRequest): Promise<Pick<Reply, "verdict" | "failure">> {
  let message = "no node answered";
  for (let tries = 0, until = now() + retryMs; now() < until; tries++) {
    if (tries > 0) await sleep(RETRY_EVERY_MS);
    const answer = await cluster.pick(effect.task, tries)?.call(Review.method.import, effect);
    if (isMessage(answer, ImportResponseSchema)) return { verdict: answer.verdict };
    if (!isMessage(answer, ErrorSchema)) continue;
    if (answer.refusal?.reason === Reason.CLOSED) return { verdict: "task_closed" };
    message = answer.message;
    if (FINAL.includes(answer.code)) return { failure: { code: "invalid", message } };
  }
  return { failure: { code: "unavailable", message } };
}
