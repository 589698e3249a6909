import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Tideline } from "tideline-client";
import { all, Replica } from "./replica.js";

const depot = await new Replica("depot-1").start();
const { users } = depot.client;
after(() => depot.remove());

async function signIn(name: string) {
  await users.put(name, { write: ["defects/D020..D039"] });
  const { token } = await users.issueToken(name);
  return new Tideline({ url: `http://${depot.http}`, token });
}

test("a user's writes carry the name, and reads stay within the user's ranges", async () => {
  const ann = await signIn("ann");
  const defects = ann.collection("defects");
  await depot.client.collection("defects").put("D040", {});
  await defects.put("D020", {});

  assert.equal((await ann.me()).user, "ann");
  assert.equal((await defects.get("D020"))?.written_by, "ann");
  await assert.rejects(defects.get("D040"), { status: 403 });
  await assert.rejects(defects.count(), { status: 403 });
  assert.equal(await defects.count({}, { within: "scope" }), 1);
  assert.equal((await all(ann.export({ within: "scope" }))).length, 1);
  assert.equal((await users.list())[0]?.token_count, 1);
});

test("a removal ends the user's feed with a refusal", async () => {
  const feed = (await signIn("bob")).changes({ within: "scope" });
  await feed.next();
  assert.equal((await users.remove("bob")).existed, true);
  await assert.rejects(feed.next(), { status: 401 });
});

test("an expiry that is not a number is not sent as none", async () => {
  await assert.rejects(users.put("cat", { expires_at_millis: Date.parse("soon") }), TypeError);
});

test("a role gives its ranges, and one token is revoked alone", async () => {
  await users.putRole("auditor", { read: ["*"] });
  await users.put("dan", { roles: ["auditor"] });
  const lost = await users.issueToken("dan", { expiresAtMillis: Date.now() + 3_600_000 });
  const kept = await users.issueToken("dan");
  const as = ({ token }: { token: string }) => new Tideline({ url: `http://${depot.http}`, token });
  assert.deepEqual((await as(lost).me()).read, ["*"]);

  assert.equal((await users.revokeToken("dan", lost.id)).existed, true);
  await assert.rejects(as(lost).me(), { status: 401 });
  assert.deepEqual(await users.tokens("dan"), [{ id: kept.id }]);
  await assert.rejects(users.revokeToken("dan", ".."), RangeError);

  await users.removeRole("auditor");
  assert.equal(await users.getRole("auditor"), undefined);
  assert.deepEqual((await as(kept).me()).read, []);
});
