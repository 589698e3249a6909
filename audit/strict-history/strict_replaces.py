"""Writes with `replaces`: clients that edit an old copy, as tablets do. The model knows that such a write removes only the values of the tags that it names."""
from fleet import ndjson, path
from strict_model import values

COPIES = 40


class ReplacingClients:
    def __init__(self, clients):
        self.clients, self.copies = clients, []
        self.steps = [lambda node, r: clients.write(node, r, self.draw_request) + 0.03, self.read]

    def read(self, node, r):
        c, id = self.clients.key(r)
        if c != "l" and (e := self.clients.get(node, c, id, tags="true"))["status"] == 200:
            self.copies.append((c, id, e["got"]["tags"]))
        return 0.1

    def draw_request(self, node, r):
        """The copy may be from any replica, so this one may have replaced its values, or have yet to get them."""
        line, (c, id, tags) = self.clients.line(r), r.choice(self.copies[-r.choice([2, COPIES]):] or [("k", "r000", [])])
        line |= dict(collection=c, id=id, merge="keep")
        replaces = r.choice([tags, tags, r.sample(tags, len(tags) // 2), []])
        request = line["op"].upper(), path(c, id, replaces=",".join(replaces)), line.get("body")
        if r.random() < 0.3:
            request = "POST", "/v1/batch", ndjson([line | dict(replaces=replaces)])
        return self.clients.request(node, r, request, {}, dict(lines=[line], replaces=replaces))

    def read_everything(self, node):
        """The export has them."""


def check_tags(judge):
    m = judge.model
    for e in (e for e in judge.of("get") if e["status"] == 200 and "tags=true" in e["url"]):
        tags = e["got"]["tags"]
        unnamed = [n for _, n in values(e["got"]) if n not in m.doubtful and not any(w.tag in tags for w in m.numbered.get(n, ()))]
        strays = [tag for tag in tags if tag in m.tagged and m.tagged[tag].key != (e["c"], e["id"])]
        judge.must("D105 tags lists each write that has a value", not unnamed and not strays, e["node"], e["t0"], e["got"])
