// The bank's `reverse` takes a charge's id and its amount, and gives back what is left of that. mcp.md says that a cancel's
// {args.NAME} are the first call's. 80 of a charge of 300 is refunded, and the agent then cancels it, in whichever form the proxy takes.
// Right: the card has paid nothing, or the agent is refused, or the trip is listed. Refusing the configuration is fine too.
import { Agency } from "../agency.js";
import { type Answer, brief, config, Host, serveMcp, STAY, text, whole } from "../host.js";
import { control, named, play, told, verdict } from "../kit.js";

await play(async () => {
  const agency = new Agency();
  const reversed = new Set<string>();
  function reverse({ id, cents }: { id: string; cents: number }) {
    const charge = agency.byId(id)!;
    if (!reversed.has(id)) charge.cents -= Math.min(cents, charge.cents);
    reversed.add(id);
    return { status: "reversed" };
  }
  await serveMcp(agency, { reverse: [{ id: text, cents: whole }, reverse] });
  function settings(refunds: boolean) {
    const file = config();
    file.providers[named("cards")].cancel = { tool: "reverse", arguments: { id: "{result.id}", cents: "{args.cents}" }, cancelled: [{ path: "status", equals: "reversed" }] };
    if (!refunds) delete file.tools.refund_part;
    return file;
  }
  async function bookAndPay(host: Host, trip: string) {
    await host.call("book_hotel", { trip, hotel: "Harbour", ...STAY });
    const charge = await host.call("pay", { trip, cents: 300 });
    control(charge.ok && agency.paid(trip) === 300, `a room is booked and paid for: ${brief(charge)}`);
    return charge.id;
  }

  const calm = named("calm");
  const host = await Host.start(settings(false), { TRIP_ID: calm });
  const plain = await host.call("reverse", { id: await bookAndPay(host, calm), cents: 300 });
  control(plain.ok && agency.paid(calm) === 0, `a charge with no refund is cancelled: ${brief(plain)}`);
  await host.close();

  const trip = named("refunded");
  const { value: agent, error } = await told(() => Host.start(settings(true), { TRIP_ID: trip }));
  if (!agent) return verdict(true, trip, `the proxy did not start (${error})`);
  const id = await bookAndPay(agent, trip);
  const refund = await agent.call("refund_part", { id, return_id: "return-1", cents: 80 });
  control(refund.ok && agency.paid(trip) === 220, `80 is refunded: ${brief(refund)}`);
  let answer: Answer = await agent.call("reverse", { id, cents: 300 });
  const advised = /reverse (\{[^{}]*\})/.exec(answer.text)?.[1]; // A refusal shows the call that cancels.
  if (!answer.ok && advised) answer = await agent.call("reverse", JSON.parse(advised));
  await verdict(agency.paid(trip) === 0 || (!answer.ok && agency.paid(trip) === 220), trip, `the cancellation ${advised ?? ""} was ${brief(answer)}, and the card has still paid ${agency.paid(trip)}`);
});
