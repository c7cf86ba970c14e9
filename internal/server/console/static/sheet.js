// Reading a list of claims as people paste it and as spreadsheets save it.

/** @typedef {{line: number, token: string, outcome: string, receipt: string, amount: string, note: string, problem?: string}} Row */

export const mostRows = 5000;
export const mostBytes = 2 << 20;
/** The queue's own file has both lists, with the second left empty for a person to fill in. */
export const waitingColumns = ["claimed", "task", "token", "provider", "kind", "subject", "state", "purpose", "claimed_amount", "currency", "key", "why", "remedy"];
export const answerColumns = ["outcome", "receipt", "amount", "note"];
const columns = ["token", ...answerColumns];
const separators = ["\t", ";", ",", "|"];
const outcomes = ["EXISTS", "BARRED", "ENDED", "CANCELLED", "KEPT"];

/** What programs make of an id that they take for a number or a formula. internal/tools/backup/effect.go has the same for imports.
 * @type {[RegExp, string][]} */
const ruinedIds = [
  [/^[+-]?(\d+([.,]\d+[eE][+-]?|[eE]\+)\d+|\d{5,}\.0)$/, "looks like a number that a spreadsheet has rounded. Format the column as text, and fill it in again."],
  [/^#(N\/A|NAME\?|(REF|VALUE|NUM|NULL|DIV\/0)!|##+)$/, "is a spreadsheet's error. Fill the cell in."],
  [/^[1-9]\d{14}00+$/, "may have been rounded to 15 digits by a spreadsheet. If it is right, settle this claim from its row of the queue."],
];

/**
 * Takes tokens alone, or a table whose header has the column "token". Titles above the header are skipped.
 * A fault of the whole list is thrown, and a fault of one row is that row's `problem`.
 * @param {string} text @returns {{rows: Row[], unread: string[]}} With the names of the columns that were not read.
 */
export function readSheet(text) {
  if (text.length > mostBytes) throw new Error("The list is over 2 MiB. Split it.");
  if (text.includes("\0") || text.includes("\ufffd")) throw new Error("The list is not UTF-8 text. Save it as CSV UTF-8, or copy its cells and paste them here.");
  const lines = text.replace(/^\ufeff/, "").split(/\r\n|\r|\n/);
  const { rows, unread } = readTable(lines) ?? { rows: readTokens(lines), unread: [] };
  if (rows.length === 0) throw new Error("The list has no claims.");
  if (rows.length > mostRows) throw new Error(`The list has ${rows.length} claims, and the limit is ${mostRows}. Split it.`);
  return { rows: withoutRepeats(rows), unread };
}

/** @param {string} text */
const isToken = (text) => /^[A-Z0-9]{20}$/i.test(text.replaceAll("-", ""));

/** @param {string} cell */
const columnName = (cell) => cell.replaceAll('"', "").trim().toLowerCase();

/** @param {string[]} lines */
function readTable(lines) {
  for (const [at, line] of lines.entries()) {
    const separator = separators.find((s) => line.split(s).some((cell) => columnName(cell) === "token"));
    if (!separator) continue;
    const [header, ...records] = splitRecords(lines.slice(at).join("\n"), separator, at + 1);
    const names = header?.cells.map(columnName) ?? [];
    const twice = columns.find((column) => names.indexOf(column) !== names.lastIndexOf(column));
    if (twice) throw new Error(`The header has the column "${twice}" twice.`);
    const headers = records.filter(({ cells }) => cells.map(columnName).includes("token") && !cells.some(isToken)); // As in files that were joined.
    const other = headers.find(({ cells }) => cells.map(columnName).join() !== names.join());
    if (other) throw new Error(`Line ${other.line} is a second header, with other columns. Give each table a list of its own.`);
    const filled = records.filter((record) => !headers.includes(record) && record.cells.some((cell) => cell !== ""));
    return { rows: [...rowsAbove(lines.slice(0, at), separator), ...filled.map((record) => readRow(record, names))], unread: names.filter((n) => n !== "" && !columns.includes(n) && !waitingColumns.includes(n)) };
  }
  return undefined;
}

/** A sort may leave claims among the titles. @param {string[]} titles @param {string} separator @returns {Row[]} */
function rowsAbove(titles, separator) {
  return titles.flatMap((title, at) => {
    const token = title.split(separator).map(columnName).find(isToken);
    return token ? [{ ...readRow({ line: at + 1, cells: [token] }, ["token"]), problem: "It is above the header. Move the header to the top." }] : [];
  });
}

/** A cell in double quotes may hold separators, line breaks and doubled quotes.
 * @param {string} text @param {string} separator @param {number} line That on which the text begins. */
function splitRecords(text, separator, line) {
  const cell = new RegExp(`(?: *"((?:[^"]|"")*)" *|(?! *")([^${separator}\\n]*))([${separator}\\n]|$)`, "y");
  let record = { line, cells: /** @type {string[]} */ ([]) };
  const records = [record];
  for (;;) {
    const [whole, quoted, bare = "", end] = cell.exec(text) ?? [];
    if (whole === undefined) throw new Error(`Line ${line} has a cell that begins with a double quote and does not end with one.`);
    record.cells.push((quoted?.replaceAll('""', '"') ?? bare).trim());
    line += whole.split("\n").length - 1;
    if (end === "") return records;
    if (end === "\n") records.push((record = { line, cells: [] }));
  }
}

/** @param {{line: number, cells: string[]}} record @param {string[]} names @returns {Row} */
function readRow({ line, cells }, names) {
  const [token = "", word = "", receipt = "", amount = "", note = ""] = columns.map((column) => cells[names.indexOf(column)]);
  const outcome = word.toUpperCase().replace("CANCELED", "CANCELLED");
  const row = { line, token: token.toUpperCase().replace(/[\s-]/g, ""), outcome, receipt, amount, note };
  return { ...row, problem: problemOf(row, cells.find((cell, i) => cell !== "" && !names[i])) };
}

/** @param {Row} row @param {string | undefined} stray A value under no column's name. */
function problemOf({ token, outcome, receipt, amount }, stray) {
  if (stray) return `"${stray}" is in no named column. A value with a separator in it needs double quotes.`;
  if (token === "") return "It has no token.";
  if (outcome !== "" && !outcomes.includes(outcome)) return `The outcome "${outcome}" is none of ${outcomes.join(", ")}.`;
  if (!/^\d{0,18}$/.test(amount)) return `The amount "${amount}" is not a whole number of minor units. Write 12.50 as 1250, with no separators.`;
  const [, ruined] = ruinedIds.find(([pattern]) => pattern.test(receipt.replace(/^"|"$/g, ""))) ?? [];
  return ruined && `The receipt "${receipt}" ${ruined}`;
}

/** Anything else beside the tokens might be their outcomes, which must not be dropped unnoticed. @param {string[]} lines */
function readTokens(lines) {
  return lines.flatMap((text, at) => text.split(/[\s,;"']+/).filter(Boolean).map((word) => {
    if (!isToken(word)) throw new Error(`Line ${at + 1} has "${word.slice(0, 40)}", which is no token. A table needs a header with the column "token".`);
    return readRow({ line: at + 1, cells: [word] }, ["token"]);
  }));
}

/** A row that is there twice counts once. Rows that disagree about a token are all refused. @param {Row[]} rows */
function withoutRepeats(rows) {
  /** @param {Row} row */
  const says = (row) => JSON.stringify({ ...row, line: 0 });
  return [...Map.groupBy(rows, (row) => row.token).values()].flatMap((same) => {
    if (new Set(same.map(says)).size === 1) return same.slice(0, 1);
    return same.map((row) => ({ ...row, problem: row.problem ?? "Another row says something else of this token." }));
  });
}
