// One tab syncs and sends for all. The next takes over when it closes, or when the browser has frozen it.

import { pause } from "../events.js";

const ROLL_CALL_MILLIS = 2_000;
const MOST_MISSED_CALLS = 3;

/** Waits until this tab leads, and then works until it is done or another tab takes over. */
export async function whileLeading(name: string, closing: AbortSignal, work: (signal: AbortSignal) => Promise<void>) {
  const lock = `${name}/leading`;
  const tabs = new BroadcastChannel(lock);
  const [waiting, leading] = [new AbortController(), new AbortController()];
  let missedCalls = 0;
  let working: Promise<void> | undefined;
  // A hidden tab's repeating timers are slowed, so the leader answers and does not announce itself. It answers from a
  // timer, since a frozen tab may still be given messages.
  const answer = () => leading.signal.aborted || tabs.postMessage("here");
  tabs.onmessage = ({ data }) => {
    if (data === "here") missedCalls = 0;
    else if (working) setTimeout(answer);
  };
  const lead = () => (working ??= work(AbortSignal.any([closing, leading.signal])));
  const hold = (options: LockOptions) =>
    navigator.locks.request(lock, options, lead).catch((failure: unknown) => {
      // The wait was given up, or the lock was taken.
      if ((failure as Error).name !== "AbortError") throw failure;
    });
  const callRoll = async () => {
    const signal = AbortSignal.any([closing, leading.signal]);
    while (!working && !signal.aborted && missedCalls++ < MOST_MISSED_CALLS) {
      tabs.postMessage("anybody?");
      await pause(ROLL_CALL_MILLIS, signal);
    }
    waiting.abort();
  };
  try {
    void callRoll();
    await hold({ signal: waiting.signal });
    if (!working && !closing.aborted) await hold({ steal: true });
  } finally {
    leading.abort();
    tabs.close();
    await working?.catch(() => {});
  }
}
