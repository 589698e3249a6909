// Signing in. A crew's token says who they are, and its rights say which line is theirs.

import { Locked, Tideline } from "tideline-client";
import { button, byId, counted } from "./dom.js";

/** Whoever serves this page says where the train's replica is. The demonstration also hands out tokens, as `badges`. */
const { url, badges = [] } = await (await fetch("settings.json")).json();

const form = byId("sign-in");
const saved = () => JSON.parse(localStorage.getItem("session"));
let current = saved();
let isAskingAgain = false;

// All tabs have one user. A page that comes back from the browser's history has missed the events of its absence.
for (const type of ["storage", "pageshow"]) addEventListener(type, () => saved()?.token === current?.token || leave());

function leave() {
  byId("work").hidden = true;
  document.querySelector("dialog[open]")?.close();
  location.reload();
}

/** Shows the form until somebody has signed in. */
export async function openSession() {
  return current ? open(current) : signIn();
}

export function signOut({ state, pending, refused }) {
  const warnings = [
    pending + refused > 0 &&
      `This tablet has ${counted(pending + refused, "change")} that the depot lacks, and sends none until you sign in again.`,
    state === "disconnected" && "Nobody can sign in until a train is in range.",
  ].filter(Boolean);
  if (warnings.length && !confirm(`${warnings.join(" ")} Sign out?`)) return;
  localStorage.removeItem("session");
  leave();
}

/** By user. A copy is encrypted, so this is all that can be known of one without its token. */
const unsentCounts = () => new Map(JSON.parse(localStorage.getItem("unsent")));

export function noteUnsent({ user, pending, refused }) {
  const counts = unsentCounts().set(user, pending + refused);
  localStorage.setItem("unsent", JSON.stringify([...counts]));
  byId("others-work").textContent = [...counts]
    .filter(([other, count]) => other !== user && count > 0)
    .map(([other, count]) => `${other} must sign in here to send ${counted(count, "change")}.`)
    .join(" ");
}

/** While a replica refuses the token. The old one still opens the copy, and so hands its queue to the new one. */
export function askForNewToken({ state, pending }) {
  if (isAskingAgain && state !== "locked") location.reload();
  if (isAskingAgain || state !== "locked") return;
  isAskingAgain = true;
  byId("work").hidden = true;
  document.querySelector("dialog[open]")?.close();
  byId("sign-in-advice").textContent =
    `Your token is no longer valid. Sign in with a new one. This tablet still has ${counted(pending, "change")} to send.`;
  signIn(current.token).then(() => location.reload());
}

async function open(session, previousToken) {
  const client = new Tideline({ url, token: session.token });
  const tablet = await client.offline({ scope: [`jobs/${session.line}.`, `stock/${session.line}`], previousToken });
  return { client, tablet, session };
}

function signIn(previousToken) {
  form.hidden = false;
  return new Promise((resolve) => {
    const use = async (token) => {
      byId("problem").hidePopover();
      const { user, write } = await new Tideline({ url, token }).me();
      const line = write.map((range) => /^jobs\/(L\d+)\.$/.exec(range)?.[1]).find(Boolean);
      if (!line) throw new Error("This token belongs to no line's crew.");
      const oldToken = form.previous.value.trim();
      try {
        const opened = await open({ token, user, line }, oldToken || previousToken);
        localStorage.setItem("session", JSON.stringify((current = opened.session)));
        form.reset();
        form.hidden = true;
        resolve(opened);
      } catch (error) {
        if (!(error instanceof Locked)) throw error;
        askForOldToken(user, token, () => use(token));
        if (oldToken) throw new Error("That old token does not open your work.");
      }
    };
    byId("badges").replaceChildren(
      ...badges.map(({ user, token }) => button(".primary", `Sign in as ${user}`, () => use(token))),
    );
    form.onsubmit = (event) => {
      event.preventDefault();
      return use(form.token.value.trim());
    };
  });
}

function askForOldToken(user, token, afterErasing) {
  const count = unsentCounts().get(user);
  const unsent = count === undefined ? "any unsent changes" : counted(count, "unsent change");
  form.token.value = token;
  byId("earlier-work").hidden = false;
  byId("earlier-advice").textContent =
    `You last used this tablet with another token. Give that one too, to keep your work and ${unsent}.`;
  byId("erase").onclick = async () => {
    if (!confirm(`Erase your work on this tablet, and lose ${unsent}?`)) return;
    await new Tideline({ url, token }).eraseOffline();
    await afterErasing();
  };
}
