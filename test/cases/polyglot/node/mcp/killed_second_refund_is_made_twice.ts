// A charge has had one refund. The agent asks for another of 80, is refused once, and calls again with the `in_addition_to` that it
// was given. Its proxy is killed before the bank's reply. The retry does just the same. mcp.md: "An exact repeat is replayed."
// Right: the 80 is refunded once, or the trip is listed.
import { Agency } from "../agency.js";
import { brief, config, Host, serveMcp, STAY } from "../host.js";
import { control, named, play, sleep, verdict } from "../kit.js";

await play(async () => {
  const agency = new Agency();
  await serveMcp(agency);
  async function refund80(host: Host, id?: string) {
    const answer = await host.call("refund_part", { id, return_id: "return-2", cents: 80 });
    const token = answer.ok ? undefined : /"in_addition_to": ?"(\w+)"/.exec(answer.text)?.[1];
    console.error(answer.text);
    return token ? host.call("refund_part", { id, return_id: "return-2", cents: 80, in_addition_to: token }) : answer;
  }
  async function refundAndRetry(trip: string, crash: boolean) {
    const first = await Host.start(config(), { TRIP_ID: trip });
    await first.call("book_hotel", { trip, hotel: "Harbour", ...STAY });
    const { id } = await first.call("pay", { trip, cents: 300 });
    await first.call("refund_part", { id, return_id: "return-1", cents: 20 });
    if (crash) agency.afterActing = () => (first.kill(), sleep(200));
    await refund80(first, id);
    agency.afterActing = () => {};
    await first.close();
    control(agency.paid(trip) === 200, `20 and then 80 of 300 are refunded: ${agency.books(trip)}`);
    const retry = await Host.start(config(), { TRIP_ID: trip });
    return refund80(retry, id).finally(() => retry.close());
  }

  const calm = named("calm");
  const plain = await refundAndRetry(calm, false);
  control(plain.ok && agency.paid(calm) === 200, `with no crash the repeat is replayed: ${brief(plain)}; ${agency.books(calm)}`);

  const trip = named("crashed");
  const answer = await refundAndRetry(trip, true);
  await verdict(agency.paid(trip) === 200, trip, `after refunds of 20 and 80, ${agency.books(trip)}; the retry was ${brief(answer)}`);
});
