// The stream does not carry the Review service, so each of its requests is a call of its own.
import { isMessage } from "@bufbuild/protobuf";
import { Reason } from "../gen/intentledger/v1/ledger_pb.js";
import { type ImportRequest, ImportResponseSchema, Review } from "../gen/intentledger/v1/review_pb.js";
import { ErrorSchema } from "../gen/intentledger/v1/stream_pb.js";
import { now, type Signal, sleep } from "../signals.js";
import type { Cluster } from "./cluster.js";
import { CODES, type Reply, type ReviewCall, type Settings } from "./messages.js";

const RETRY_EVERY_MS = 100;
const FINAL = [CODES.invalid_argument, CODES.not_found, CODES.failed_precondition, CODES.permission_denied];

/** Sends a request until it has a final answer, which may be an error. */
export async function callReview(cluster: Cluster, { retryMs }: Settings, { method, task, request }: ReviewCall, signal: Signal): Promise<Pick<Reply, "answer" | "failure">> {
  let message = "no node answered";
  for (let tries = 0, until = now() + retryMs; now() < until && !signal.aborted; tries++) {
    if (tries > 0) await sleep(RETRY_EVERY_MS);
    const answer = await cluster.pick(task, tries)?.call(Review.method[method], request, signal);
    if (!answer) continue;
    if (!isMessage(answer, ErrorSchema) || FINAL.includes(answer.code) || answer.refusal?.reason === Reason.CLOSED) return { answer };
    message = answer.message;
  }
  return { failure: { code: "unavailable", message } };
}

export async function importEffect(cluster: Cluster, settings: Settings, effect: ImportRequest, signal: Signal): Promise<Pick<Reply, "verdict" | "failure">> {
  const { answer, failure } = await callReview(cluster, settings, { method: "import", task: effect.task, request: effect }, signal);
  if (isMessage(answer, ImportResponseSchema)) return { verdict: answer.verdict };
  if (!isMessage(answer, ErrorSchema)) return { failure };
  return answer.refusal?.reason === Reason.CLOSED ? { verdict: "task_closed" } : { failure: { code: "invalid", message: answer.message } };
}
