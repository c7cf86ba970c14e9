// Reading the API's long lists, a page at a time.

/** @param {Call} call @param {string} task */
export async function* standingPages(call, task) {
  /** @type {string | undefined} */
  let afterSeq = "0";
  while (afterSeq) {
    /** @type {Standing} */
    const page = await call("Ledger/GetStanding", { task, afterSeq });
    yield page;
    afterSeq = page.nextSeq;
  }
}

/** @param {Call} call @param {{task: string, cursor?: string, newestFirst?: boolean}} query */
export async function* historyPages(call, query) {
  /** @type {string | undefined} */
  let cursor = query.cursor ?? "0";
  while (cursor) {
    /** @type {Responses["Review/GetHistory"]} */
    const page = await call("Review/GetHistory", { ...query, cursor, limit: 1000 });
    yield page;
    cursor = page.nextCursor;
  }
}

/** @param {Call} call @param {string} task */
export async function* entryPages(call, task) {
  /** @type {string | undefined} */
  let cursor = "0";
  while (cursor) {
    /** @type {Responses["Ledger/ListEntries"]} */
    const page = await call("Ledger/ListEntries", { task, cursor });
    yield page;
    cursor = page.nextCursor;
  }
}

/** @param {Call} call @param {object} query */
export async function* waitingPages(call, query) {
  /** @type {string | undefined} */
  let cursor = "";
  while (cursor !== undefined) {
    /** @type {Responses["Review/ListWaiting"]} */
    const page = await call("Review/ListWaiting", { ...query, cursor, limit: 1000 });
    yield page;
    cursor = page.nextCursor;
  }
}

/** Each of these has waited for seconds. */
const mostSilentPages = 4;

/**
 * Every page of a search or a sum.
 * @template {"Review/SearchClaims" | "Review/ListSpending"} Method @param {Call} call @param {Method} method @param {object} query
 */
export async function* surveyPages(call, method, query) {
  /** @type {string | undefined} */
  let cursor = "";
  for (let silent = 0; cursor !== undefined; ) {
    /** @type {Responses[Method]} */
    const page = await call(method, { ...query, cursor });
    yield page;
    silent = page.unreached ? silent + 1 : 0;
    if (silent === mostSilentPages) throw new Error(`These partitions do not answer: ${page.unreached?.join(", ")}.`);
    cursor = page.nextCursor;
  }
}
