// Signing in and out. The replica on this train checks the token, so it works in a tunnel too.

import { keepToken, Refusal, send } from "./replica.js";

const form = document.getElementById("sign-in");
const who = document.getElementById("who");
const complaint = form.querySelector("[role=alert]");

/** Starting the page again leaves nothing on it of what the last crew member could see. */
function become(token) {
  keepToken(token);
  location.reload();
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const token = form.token.value.trim();
  try {
    await send("GET", "me", undefined, token);
    become(token);
  } catch (error) {
    complaint.textContent = explain(error);
  }
};

function explain(error) {
  if (!(error instanceof Refusal)) return "This train's database does not answer.";
  return error.status === 401 ? "That token is not valid here, or has expired." : error.message;
}

/** For a token that the replica has accepted. An anonymous one has no user. */
export function showUser(user) {
  who.textContent = user ? `Sign out ${user}` : "Sign in";
  who.onclick = () => (user ? become(null) : (form.hidden = !form.hidden));
  who.hidden = false;
  if (document.body.classList.contains("locked")) form.hidden = true;
  document.body.classList.remove("locked");
}

/** Hides the defects until somebody signs in who may see them. */
export function demandSignIn(reason) {
  document.body.classList.add("locked");
  form.querySelector("h2").textContent = reason;
  form.hidden = false;
  who.hidden = true;
}
