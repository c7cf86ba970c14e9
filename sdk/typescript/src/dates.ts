import type { Claim, Span } from "./claim.js";
import { invalid } from "./errors.js";

/** `"2030-05-03"`, an ISO timestamp that starts so, or an object such as a Temporal.PlainDate. */
export type CalendarDate = string | { year: number; month: number; day: number };

const MS_PER_DAY = 86_400_000;
const ISO = /^(\d{4})-(\d\d)-(\d\d)(?:[T ]\d\d:\d\d(?::\d\d(?:\.\d+)?)?(?:Z|[+-]\d\d:?\d\d)?)?$/;

/**
 * The number of days from 1970-01-01 to a calendar date, as written: the time of day and
 * the offset play no part. A Date is refused, since its date depends on the time zone.
 */
export function day(date: CalendarDate): number {
  if (date instanceof Date) throw invalid('a Date is an instant, whose date depends on the time zone: give "YYYY-MM-DD"');
  const [year = NaN, month = NaN, dayOfMonth = NaN] =
    typeof date === "object" && (date as unknown) !== null
      ? [date.year, date.month, date.day]
      : (ISO.exec(date as string)?.slice(1).map(Number) ?? []);
  const at = new Date(0);
  at.setUTCFullYear(year, month - 1, dayOfMonth);
  if (at.getUTCFullYear() !== year || at.getUTCMonth() + 1 !== month || at.getUTCDate() !== dayOfMonth) {
    throw invalid(`${JSON.stringify(date)} is not a calendar date, such as "2030-05-03"`);
  }
  return at.getTime() / MS_PER_DAY;
}

/** The inverse of `day`, as YYYY-MM-DD. */
export function dateOf(dayNumber: number | bigint): string {
  return new Date(Number(dayNumber) * MS_PER_DAY).toISOString().replace(/T.*/, "");
}

/** The span of a stay. The day of check-out is free for the next one. */
export function nights(checkIn: CalendarDate, checkOut: CalendarDate): Span {
  return { from: day(checkIn), to: day(checkOut) };
}

/**
 * The runs of `want` that none of the holders covers, in order. The holders are usually a
 * conflict's claims; one with no span covers everything.
 */
export function free(want: Span, holders: readonly Pick<Claim, "intent">[]): Span[] {
  const held = holders.map((claim) => claim.intent.span ?? want).sort((a, b) => (a.from < b.from ? -1 : 1));
  const runs: Span[] = [];
  let from = want.from;
  for (const span of [...held, { from: want.to, to: want.to }]) {
    const to = span.from < want.to ? span.from : want.to;
    if (from < to) runs.push({ from, to });
    if (span.to > from) from = span.to;
  }
  return runs;
}
