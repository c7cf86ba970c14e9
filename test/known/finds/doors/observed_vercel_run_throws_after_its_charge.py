"""Observe-only, Vercel AI SDK: the adapter throws errors of its own after a charge, so the queue's retry charges
again.

A job's agent pays 31,000. The queue delivers a job again if it throws. In one case the model's closing words reach
`maxOutputTokens`. In the other, `stopWhen` is the default, and the payment's answer times out. The AI SDK alone
returns in both cases, with one charge. Under protection the adapter may throw, because the retry is safe.

Right: observe-only mode changes nothing, so the job returns and there is one charge. `--control` runs the AI SDK
alone, and the adapter under protection."""

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    shop, wrong = rig.shop(), []
    for mode in ("plain", "protected") if CONTROL else ("observed",):
        for trouble in ("cut", "timeout"):
            errors = rig.ts("cut_off", mode, trouble)["errors"]
            charges = len(shop.sold(job=f"{mode}-{trouble}"))
            print(f"{mode}, {trouble}: {charges} charges; the job threw {errors}")
            if charges != 1:
                wrong.append(f"{mode}, {trouble}: {charges} charges")
    return "; ".join(wrong)


main(scenario)
