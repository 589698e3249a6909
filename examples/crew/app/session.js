// Signing in. A crew's token says who they are, and its rights say which line is theirs.

import { Locked, Tideline } from "tideline-client";
import { button, byId, counted } from "./dom.js";

/** Whoever serves this page says where the train's replica is. The demonstration also hands out tokens, as `badges`. */
const { url, badges = [] } = await (await fetch("settings.json")).json();

const OTHER_TOKEN =
  "You last used this tablet with another token. Erase that work, and lose any of its changes that were not sent?";

const form = byId("sign-in");
const saved = () => JSON.parse(localStorage.getItem("session"));
let isAskingAgain = false;

/** Shows the form until somebody has signed in. */
export async function openSession() {
  return saved() ? open(saved()) : signIn();
}

export function signOut() {
  localStorage.removeItem("session");
  location.reload();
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
  signIn(saved().token).then(() => location.reload());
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
      const { user, write } = await new Tideline({ url, token }).me();
      const line = write.map((range) => /^jobs\/(L\d+)\.$/.exec(range)?.[1]).find(Boolean);
      if (!line) throw new Error("This token belongs to no line's crew.");
      const opened = await open({ token, user, line }, previousToken).catch(async (error) => {
        if (!(error instanceof Locked && confirm(OTHER_TOKEN))) throw error;
        await new Tideline({ url, token }).eraseOffline();
        return open({ token, user, line });
      });
      localStorage.setItem("session", JSON.stringify(opened.session));
      form.hidden = true;
      resolve(opened);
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
