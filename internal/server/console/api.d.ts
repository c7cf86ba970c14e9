// The parts of api/intentledger/v1 that the console reads, as JSON has them: 64-bit numbers are
// strings, bytes are base64, and zero values are left out.

type Identity = { name: string; role: "reader" | "agent" | "operator"; namespace: string; keyless: boolean; choosesNamespace: boolean; nowMs: number };

type Intent = { kind: string; subject?: string; span?: { from?: string; to?: string } };
type Part = { purpose?: string; stated?: boolean; amount?: string; currency?: string; key?: string; paid?: string; held?: string; failed?: boolean };
type MoneyEntry = {
  atMs: string;
  token: string;
  purpose?: string;
  key?: string;
  source: string;
  provider: string;
  kind: string;
  budget?: string;
  currency?: string;
  paid?: string;
  held?: string;
  refunded?: string;
};
type Deadline = { requires: Intent[]; atMs: string; otherwise?: string };
type Claim = {
  token: string;
  task: string;
  step: string;
  epoch: string;
  intent: Intent;
  part?: Part;
  state: string;
  provider: string;
  request?: string;
  receipt?: string;
  budget?: string;
  amount?: string;
  claimedAtMs?: string;
  searchOnly?: boolean;
  traceId?: string;
  pending?: boolean;
  unfounded?: boolean;
  disputed?: boolean;
  ended?: boolean;
  amountUnknown?: boolean;
  writtenOff?: boolean;
  assumed?: boolean;
  assumedBy?: string;
  follows?: { token: string; how: string };
  looseEnds?: string[];
  why?: string;
  remedy?: string;
  version?: string;
  commitSeq?: string;
  payloadsLeftOut?: boolean;
};
type StandingEffect = { claim: Claim; needs?: string[] };
type Standing = { effects?: StandingEffect[]; nextSeq?: string };
type TaskName = { namespace: string; name: string };
type Backlog = { namespace: string; provider: string; state: string; claims: string; longestMs?: string };
type WaitingClaim = { claim: Claim; wait: string; why: string; remedy: string; ageMs?: string };
type TaskEvent = {
  id: string;
  atMs: string;
  kind: string;
  cause?: string;
  step?: string;
  epoch?: string;
  claim?: Claim;
  payload?: string;
  payloadWithheld?: boolean;
  keyId?: number;
  leaseMs?: number;
  outcome?: string;
  fee?: string;
  manual?: boolean;
  actor?: string;
  note?: string;
  text: string;
  related?: string;
};
type Finding = { task: string; token: string; outcome: string; manual: true; note: string; receipt?: string; amount?: string; corrects?: string; version?: string };
type Closure = {
  cancel?: boolean;
  closedAtMs: string;
  actor?: string;
  note?: string;
  settled?: boolean;
  waiting?: string;
  cancelling?: boolean;
  kept?: string;
  shrunkAtMs?: string;
};
type TaskSummary = { known?: boolean; createdAtMs?: string; liveAttempts?: string; claims?: string; effects?: string; closure?: Closure };
type Budget = { name: string; currency?: string; limit?: string; reserved?: string; spent?: string };
type Provider = { name: string; lateCallBoundMs?: number; needsToken?: boolean; version?: string };
type ProviderStatus = { namespace: string; name: string; queued?: string; batchesOut?: string; limit?: string; outageMs?: string };
type NodeStatus = {
  member: { id?: string; name: string; site?: string; rack?: string; addr: string; draining?: boolean; lost?: boolean };
  up?: boolean;
  version?: string;
  level?: number;
};
type ReplicaStatus = { node: string; role: string; term?: string; lastIndex?: string; appliedIndex?: string; waitsFor?: string; liveAttempts?: string };
type PartitionStatus = { partition?: number; serving?: boolean; hold?: string; leader?: string; replicas: ReplicaStatus[]; movingTo?: string[] };
type ClusterStatus = {
  cluster?: string;
  serving?: boolean;
  nodes?: NodeStatus[];
  partitions?: PartitionStatus[];
  directory?: PartitionStatus;
  providers?: ProviderStatus[];
  leadingSites?: string[];
  warnings?: string[];
  level?: number;
};

type Account = { name: string; limit?: string; currency: string; period?: string; timeZone: string; version: string; used?: string; recounting?: boolean };
type SlotHolder = { task: string; from?: string; to?: string };
type AccountRule = { provider?: string; kind?: string; account?: string; exclusive?: boolean };

type Moved = { provider: string; currency?: string; paid?: string; held?: string; refunded?: string };
type Spending = Moved & { kind?: string; pending?: string; entries?: string; duplicatesPrevented?: string };
type SpentEntry = Moved & { atMs: string; madeAtMs?: string; task: string; token: string; part?: string; intentKind: string; purpose?: string; actor?: string; prevention?: string };

type Responses = {
  "Admin/ListAudit": { records?: { atMs: string; actor: string; namespace: string; kind: string; subject: string; change: string }[] };
  "Admin/ListKeys": { keys?: { namespace: string }[] };
  "Review/CloseTask": { closure: Closure };
  "Review/CountWaiting": { backlogs?: Backlog[]; unreached?: number[] };
  "Review/FindClaim": { claim?: Claim; namespace?: string };
  "Review/ListTasks": { tasks?: TaskName[]; nextCursor?: string; unreached?: number[]; searchedPercent?: number };
  "Admin/Status": ClusterStatus;
  "Ledger/GetStanding": Standing;
  "Ledger/GetTask": { budgets?: Budget[]; open?: Claim[]; deadline?: Deadline; overdue?: Intent[] };
  "Ledger/ListEntries": { entries?: MoneyEntry[]; nextCursor?: string };
  "Ledger/Settle": { claims: [Claim] };
  "Review/DescribeTask": TaskSummary;
  "Review/FenceAttempt": object;
  "Review/GetHistory": { events?: TaskEvent[]; nextCursor?: string };
  "Review/ListAccounts": { accounts?: Account[]; nextAfter?: string; overlaps?: { holders: SlotHolder[] }[]; unreached?: number[] };
  "Review/SearchClaims": { claims?: Claim[]; nextCursor?: string; unreached?: number[] };
  "Review/ListSpending": { totals?: Spending[]; entries?: SpentEntry[]; erasedTasks?: string; unsettledCalls?: string; nextCursor?: string; unreached?: number[] };
  "Review/SetAccount": { account: Account };
  "Review/ListProviders": { providers?: Provider[]; accountRules?: AccountRule[] };
  "Review/ListWaiting": { claims?: WaitingClaim[]; nextCursor?: string; unreached?: number[]; total?: string; younger?: string };
};

type Child = Node | string | number | false | null | undefined | Child[];
type Call = <Method extends keyof Responses>(method: Method, body?: object, answerWithinMs?: number) => Promise<Responses[Method]>;
/**
 * What a page is drawn from. `namespace` is the one that its address chose, or empty, and `call` stays in it.
 * `settled` reports the end of a settling, and draws the page again.
 */
type Context = { params: URLSearchParams; who: Identity; namespace: string; call: Call; settled: (notice: Node) => void };
