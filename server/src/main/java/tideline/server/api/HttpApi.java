package tideline.server.api;

import static tideline.server.api.auth.Principal.Kind.ROLE;
import static tideline.server.api.auth.Principal.Kind.USER;
import static tideline.server.api.auth.Tokens.Access.ADMIN;
import static tideline.server.api.auth.Tokens.Access.PUBLIC;
import static tideline.server.api.auth.Tokens.Access.READ;
import static tideline.server.api.auth.Tokens.Access.WRITE;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import tideline.base.budget.Limit;
import tideline.base.disk.DiskFullException;
import tideline.query.BadQueryException;
import tideline.query.index.QueryEngine;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.server.api.admin.AcceptLossCall;
import tideline.server.api.admin.BackupCall;
import tideline.server.api.admin.FleetCalls;
import tideline.server.api.admin.Metrics;
import tideline.server.api.admin.StaticPages;
import tideline.server.api.admin.StatusCalls;
import tideline.server.api.auth.Authorisation;
import tideline.server.api.auth.Identification;
import tideline.server.api.auth.Tokens;
import tideline.server.api.auth.UserDirectory;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.GivenUpWrites;
import tideline.server.api.call.Holdings;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.call.Route;
import tideline.server.api.call.ScopeCheck;
import tideline.server.api.call.Subscribers;
import tideline.server.api.collections.HistoryCalls;
import tideline.server.api.collections.RuleCalls;
import tideline.server.api.feeds.ChangeFeeds;
import tideline.server.api.feeds.FeedEpochs;
import tideline.server.api.files.FileReads;
import tideline.server.api.files.FileWrites;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.ScopeHeader;
import tideline.server.api.json.StateHeader;
import tideline.server.api.mirror.DeliveryCall;
import tideline.server.api.mirror.SyncCall;
import tideline.server.api.queries.IndexCalls;
import tideline.server.api.queries.QueryCalls;
import tideline.server.api.records.NamedWrites;
import tideline.server.api.records.PreconditionCost;
import tideline.server.api.records.PutsWhileRestoring;
import tideline.server.api.records.RecordReads;
import tideline.server.api.records.RecordWrites;
import tideline.server.api.records.ReferenceRights;
import tideline.server.api.records.RepeatedWrites;
import tideline.server.api.records.WriteRights;
import tideline.server.api.rules.RuleDirectory;
import tideline.server.api.rules.RuledWrites;
import tideline.server.api.users.UserReads;
import tideline.server.api.users.UserWrites;
import tideline.server.http.ClientCapacity;
import tideline.server.http.Handler;
import tideline.server.http.Problem;
import tideline.server.http.Quota;
import tideline.server.http.ReadConditions;
import tideline.server.http.Request;
import tideline.server.http.RequestTarget;
import tideline.server.http.Response;
import tideline.server.http.SpoolSpace;
import tideline.store.api.Store;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.StoreFailedException;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/** The HTTP API: its routes, who may call each, and what every answer carries. */
public final class HttpApi implements Handler {
    private static final int REPORTS_AT_ONCE = 4;
    private static final String WAIT = "wait_for&timeout&allow_partial";
    private static final String REPLACING = "merge&resolves&replaces&" + WAIT;
    private static final String WITHIN = "within&" + WAIT;
    private static final List<List<String>> REPORTS = List.of(List.of("v1", "status"), List.of("metrics"));

    private final BlockingReplica replica;
    private final Supplier<Holdings> scope;
    private final Supplier<Tokens> tokens;
    private final UserDirectory users;
    private final Metrics metrics;
    private final RecordReads reads;
    private final RepeatedWrites repeats;
    private final Quota readsUnderWay = new Quota(Limit.READS, new Semaphore(ClientCapacity.READS));
    private final Semaphore reporting = new Semaphore(REPORTS_AT_ONCE, true);
    private final List<Route> routes;

    public HttpApi(
            String name,
            Role role,
            BlockingReplica replica,
            BlockingFiles files,
            Supplier<Holdings> scope,
            QueryEngine engine,
            FeedEpochs feedEpochs,
            Subscribers subscribers,
            PutsWhileRestoring ownPuts,
            RepeatedWrites repeats,
            Supplier<Tokens> tokens,
            UserDirectory users,
            RuleDirectory rules,
            BackupCall backups,
            Metrics metrics,
            SpoolSpace spools) {
        this.replica = replica;
        this.scope = scope;
        this.tokens = tokens;
        this.users = users;
        this.metrics = metrics;
        Store store = replica.storage().store();
        var scheduler = new ReadScheduler(store::view, store::lastingView, store::isTakingBacklog, spools);
        this.reads = new RecordReads(replica, scheduler, ownPuts);
        var queries = new QueryCalls(replica, reads, engine, scheduler, subscribers);
        this.repeats = repeats;
        var rights = new WriteRights(replica, role);
        var givenUp = new GivenUpWrites(replica, name);
        var writes = new RecordWrites(
                replica,
                repeats,
                rights,
                new ReferenceRights(replica, scheduler),
                new RuledWrites(replica, rules, scheduler),
                new PreconditionCost(store, scheduler),
                new NamedWrites(replica, givenUp),
                ownPuts,
                metrics);
        var indexes = new IndexCalls(engine, writes);
        var changeFeeds = new ChangeFeeds(replica, name, replica::confirmed, feedEpochs, subscribers, spools);
        var statusCalls = new StatusCalls(replica, files, scope, metrics);
        var fileReads = new FileReads(files, spools, reads, replica.storage().lineage());
        var fileWrites = new FileWrites(replica, files, reads, writes);
        var fleetCalls = new FleetCalls(replica);
        var userReads = new UserReads(replica, reads, scheduler);
        var userWrites = new UserWrites(replica, rights, writes);
        var syncs = new SyncCall(replica, name, reads, scheduler, givenUp);
        var ruleCalls = new RuleCalls(rules, writes, scheduler);
        var histories = new HistoryCalls(replica, reads, writes, scheduler);
        routes = List.of(
                Route.of("GET /v1/records/*/*?tags&" + WAIT, READ, reads::get),
                Route.of("PUT /v1/records/*/*?" + REPLACING, WRITE, call -> writes.one(Op.PUT, call)),
                Route.of("PATCH /v1/records/*/*?" + REPLACING, WRITE, call -> writes.one(Op.PATCH, call)),
                Route.of("POST /v1/records/*/*?merge&resolves&" + WAIT, WRITE, writes::update),
                Route.of("DELETE /v1/records/*/*?" + REPLACING, WRITE, call -> writes.one(Op.DELETE, call)),
                Route.of("GET /v1/records/*/*/files/*?tag&ticket&" + WAIT, READ, fileReads::get),
                Route.of("PUT /v1/records/*/*/files/*?" + REPLACING, WRITE, fileWrites::put),
                Route.of("GET /v1/records/*/*/history?after&limit&" + WAIT, READ, histories::list),
                Route.of("DELETE /v1/records/*/*/history?" + WAIT, ADMIN, histories::erase),
                Route.of("POST /v1/batch?merge&" + WAIT, WRITE, writes::batch),
                Route.of("GET /v1/records/*?prefix&after&limit&" + WITHIN, READ, reads::scan),
                Route.of("GET /v1/export?scope&" + WITHIN, READ, reads::export),
                Route.of("POST /v1/sync?within&wait_for&timeout", READ, syncs::sync),
                Route.of("POST /v1/deliveries", READ, new DeliveryCall(name, replica, files, repeats, givenUp)::answer),
                Route.of("GET /v1/conflicts?collection&after&limit&" + WITHIN, READ, queries::conflicts),
                Route.of("POST /v1/query?" + WITHIN, READ, queries::query),
                Route.of("GET /v1/query/live?q&ticket&" + WITHIN, READ, whenRestored(queries::live)),
                Route.of(
                        "GET /v1/indexes?" + WITHIN,
                        READ,
                        whenRestored(call -> indexes.list(call.permitted(RangeSet.ALL)))),
                Route.of("PUT /v1/indexes/*/*?" + WAIT, ADMIN, indexes::put),
                Route.of("DELETE /v1/indexes/*/*?" + WAIT, ADMIN, indexes::delete),
                Route.of("GET /v1/collections?" + WITHIN, READ, reads::collections),
                Route.of("GET /v1/collections/*?" + WAIT, READ, whenRestored(ruleCalls::get)),
                Route.of("PUT /v1/collections/*?" + WAIT, ADMIN, ruleCalls::put),
                Route.of("GET /v1/digest?scope&" + WITHIN, READ, reads::digest),
                Route.of("GET /v1/changes?collection&from&ticket&" + WITHIN, READ, afterWaiting(changeFeeds::follow)),
                Route.of(
                        "POST /v1/tickets",
                        READ,
                        call -> tokens.get().issueTicket(call.authorisation().caller())),
                Route.of("GET /v1/me?" + WAIT, READ, afterWaiting(UserReads::me)),
                Route.of("GET /v1/users?" + WAIT, ADMIN, call -> userReads.list(USER, call)),
                Route.of("GET /v1/users/*?" + WAIT, ADMIN, call -> userReads.get(USER, call)),
                Route.of("PUT /v1/users/*?" + WAIT, ADMIN, call -> userWrites.put(USER, call)),
                Route.of("DELETE /v1/users/*?" + WAIT, ADMIN, call -> userWrites.remove(USER, call)),
                Route.of("GET /v1/users/*/tokens?" + WAIT, ADMIN, userReads::tokens),
                Route.of("POST /v1/users/*/tokens?" + WAIT, ADMIN, userWrites::issueToken),
                Route.of("DELETE /v1/users/*/tokens/*?" + WAIT, ADMIN, userWrites::revokeToken),
                Route.of("GET /v1/roles?" + WAIT, ADMIN, call -> userReads.list(ROLE, call)),
                Route.of("GET /v1/roles/*?" + WAIT, ADMIN, call -> userReads.get(ROLE, call)),
                Route.of("PUT /v1/roles/*?" + WAIT, ADMIN, call -> userWrites.put(ROLE, call)),
                Route.of("DELETE /v1/roles/*?" + WAIT, ADMIN, call -> userWrites.remove(ROLE, call)),
                Route.of("GET /v1/clocks?" + WAIT, READ, ofEverything(afterWaiting(inTurn(_ -> statusCalls.clocks())))),
                Route.of("GET /v1/status?" + WAIT, READ, ofEverything(afterWaiting(inTurn(_ -> statusCalls.status())))),
                Route.of("GET /v1/fleet?" + WAIT, READ, ofEverything(afterWaiting(inTurn(_ -> fleetCalls.list())))),
                Route.of("DELETE /v1/fleet/*", ADMIN, fleetCalls::retire),
                Route.of(
                        "POST /v1/accept-loss?force&without&salvage&trust", ADMIN, new AcceptLossCall(replica)::accept),
                Route.of("GET /v1/backup?allow_damaged_files&" + WAIT, ADMIN, whenRestored(backups::take)),
                Route.of("GET /metrics", READ, ofEverything(inTurn(_ -> statusCalls.prometheus()))),
                Route.of("GET /health", PUBLIC, _ -> statusCalls.health()),
                Route.of("GET /openapi.json", PUBLIC, _ -> StaticPages.openApi()),
                Route.of("GET /page/*", PUBLIC, StaticPages::part),
                Route.of("GET /", PUBLIC, _ -> StaticPages.index()));
    }

    @Override
    public Response handle(Request request) throws IOException {
        return repeats.attend(request, () -> serve(request));
    }

    private Response serve(Request request) throws IOException {
        RequestTarget target = request.target();
        Route route = route(request.method().equals("HEAD") ? "GET" : request.method(), target.path());
        var authorisation =
                new Authorisation(new Identification(tokens, users, request, route.ticketIn(target)), route.access());
        var call = new Call(request, target, authorisation, new ScopeCheck(scope, authorisation));
        if (route.access() == PUBLIC) {
            request.markPublic();
        } else {
            authorisation.require();
            repeats.noteCaller(call);
            route.requireKnownParameters(call);
            // So that a wrong value is found out now, and not on the day that the replica is restoring.
            call.allowsPartial();
            if (route.isRead() && call.parameter("wait_for") != null) {
                call.scope().expectWait();
            }
        }
        if (route.isRead() && !isReport(route)) {
            request.join(readsUnderWay);
        }
        boolean isConditional = !route.isOfOneRecord() && ReadConditions.areIn(request);
        if (isConditional && !route.method().equals("GET")) {
            throw Problem.badRequest("Only the calls on one record take If-Match or If-None-Match."
                    + " A batch takes its conditions in its lines, as 'if_match' or 'if_none_match'.");
        }
        Response response = answer(route, call);
        if (isConditional && response.status() == 200 && ReadConditions.unmet(request, null) instanceof Problem unmet) {
            throw unmet;
        }
        if (route.access() == READ && call.choosesRanges()) {
            response = response.header(ScopeHeader.NAME, ScopeHeader.valueOf(authorisation.beingRead()));
        } else if (call.scope().hasWrittenOutside()) {
            response = response.header(ScopeHeader.NAME, ScopeHeader.OUTSIDE);
        }
        // A write has been saved by now, and a 401 would say that it had not.
        if (route.isRead() && route.access() != PUBLIC) {
            response = authorisation.guard(response);
        }
        metrics.countAnswer(response.status());
        return response.headers().contains(StateHeader.NAME) ? response : StateHeader.stamp(response, replica.state());
    }

    @Override
    public Response explain(Problem problem) {
        metrics.countAnswer(problem.status());
        Response response = JsonOutput.object(problem.status(), json -> {
            json.writeStringField("type", problem.status() == Problem.OUT_OF_SCOPE ? "out-of-scope" : "about:blank");
            json.writeStringField(
                    "title", HttpResponseStatus.valueOf(problem.status()).reasonPhrase());
            json.writeNumberField("status", problem.status());
            json.writeStringField("detail", problem.detail());
        });
        StateHeader.stamp(response.header("Content-Type", "application/problem+json"), replica.state());
        if (problem.status() == ReadConditions.NOT_MODIFIED) {
            // A cache copies these headers onto the answer that it holds.
            response.headers().remove("Content-Type");
        }
        problem.headers().forEach(response::header);
        return response;
    }

    /** The disk can fail a call while it is handled, or later while its body is written. */
    private Response answer(Route route, Call call) throws IOException {
        try {
            Response response = route.action().answer(call);
            return new Response(response.status(), response.headers(), out -> {
                try {
                    response.body().writeTo(out);
                } catch (StoreDamagedException | StoreFailedException | DiskFullException failure) {
                    throw diskProblem(failure);
                }
            });
        } catch (StoreDamagedException | StoreFailedException | DiskFullException failure) {
            throw diskProblem(failure);
        } catch (BadQueryException bad) {
            throw Problem.badRequest(String.valueOf(bad.getMessage()));
        }
    }

    private RuntimeException diskProblem(RuntimeException failure) {
        if (failure instanceof StoreFailedException failed) {
            return failed.isOfScratchFile()
                    ? Problem.unavailable("This needs recent writes whose scratch file is damaged. The replica is"
                            + " reading them from its log again. Try again, or try another replica.")
                    : failed;
        }
        if (failure instanceof StoreDamagedException damage) {
            replica.noteDamage(damage);
            return Problem.unavailable(
                    "This needs a part of the store that is damaged. The store will be rebuilt once a"
                            + " peer can refill it. Try again, or try another replica.");
        }
        return new Problem(507, "The disk is full. Free some space, and try again.");
    }

    /** An operator must be able to see what is wrong with a replica that is refusing reads. */
    private static boolean isReport(Route route) {
        return route.access() == PUBLIC || REPORTS.contains(route.path());
    }

    /** A report grows with the fleet. It is made on the loop, which writes need too, and held until its client has read it. */
    private Route.Action inTurn(Route.Action report) {
        return call -> {
            call.request().acquire(reporting);
            call.authorisation().require();
            return report.answer(call);
        };
    }

    /** A report counts the writes to every collection, and may name any record. */
    private static Route.Action ofEverything(Route.Action report) {
        return call -> {
            call.authorisation().requireReadable(RangeSet.ALL);
            return report.answer(call);
        };
    }

    private Route.Action afterWaiting(Route.Action action) {
        return call -> {
            reads.awaitCondition(call);
            return action.answer(call);
        };
    }

    private Route.Action whenRestored(Route.Action action) {
        return call -> {
            ReplicaState state = reads.awaitRestored(call);
            return StateHeader.stamp(action.answer(call), state);
        };
    }

    private Route route(String method, List<String> path) {
        List<String> allowed = new ArrayList<>();
        for (Route route : routes) {
            if (route.isAt(path)) {
                if (route.method().equals(method)) {
                    return route;
                }
                allowed.add(route.method().equals("GET") ? "GET, HEAD" : route.method());
            }
        }
        if (!allowed.isEmpty()) {
            String methods = String.join(", ", allowed);
            throw new Problem(405, "Use one of " + methods + " here.", Map.of("Allow", methods));
        }
        // None gets a 404, which would say that the record does not exist.
        if (Collections.indexOfSubList(path, List.of("v1", "records")) > 0) {
            throw Problem.badRequest(
                    "The path has something before /v1/records. Give the replica's URL without a path.");
        }
        if (path.indexOf("records") == 0) {
            throw Problem.badRequest("The path must begin with /v1/records. A proxy must pass it on unchanged.");
        }
        if (path.size() > 4 && path.get(1).equals("records")) {
            throw Problem.badRequest("The path goes on after the id. Write a '/' in an id as %2F.");
        }
        // The clients tell this from a missing record by its first words.
        throw new Problem(404, "There is no such call. /openapi.json lists them.");
    }
}
