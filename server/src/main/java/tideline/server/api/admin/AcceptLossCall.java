package tideline.server.api.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import tideline.log.SalvagedLog.Chore;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.json.JsonOutput;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.sync.model.LossOutcome;
import tideline.sync.model.ReplicaState;

/** The call with which an operator ends a wait for writes that are gone. */
public record AcceptLossCall(BlockingReplica replica) {
    private static final Duration SAVING = Duration.ofSeconds(10);

    /**
     * @param saved false while members are delivering or away, or the disk is full or slow. A restart would bring the wait back.
     * @param unheard the members that it is waiting to hear from
     */
    public record Accepted(List<String> givenUp, boolean saved, List<String> unheard, ReplicaState state) {}

    public Response accept(Call call) throws IOException {
        boolean isForced = isForced(call);
        Set<String> without = call.target().query().containsKey("without")
                ? Set.copyOf(List.of(call.text("without").split(",", -1)))
                : Set.of();
        boolean isTrust = call.target().query().containsKey("trust");
        boolean isOfSalvage = call.target().query().containsKey("salvage");
        if ((isTrust && isOfSalvage) || ((isTrust || isOfSalvage) && (isForced || !without.isEmpty()))) {
            throw Problem.badRequest("'trust' and 'salvage' each go with no other option.");
        }
        Accepted accepted = isTrust
                ? trust(call.text("trust"))
                : isOfSalvage ? endSalvage(call.text("salvage")) : giveUp(isForced, without);
        return JsonOutput.object(200, json -> JsonOutput.writeMembers(json, accepted));
    }

    private Accepted trust(String train) throws IOException {
        String givenUp = replica.waiveSignatures(train)
                .orElseThrow(
                        () -> Problem.badRequest("No writes from '" + train + "' are waiting for a signature here."));
        return new Accepted(List.of(givenUp), replica.awaitWaiverUsed(train, SAVING), List.of(), replica.state());
    }

    private Accepted endSalvage(String how) throws IOException {
        Set<Chore> done = switch (how) {
            case "imported" -> EnumSet.of(Chore.IMPORT);
            case "discard" -> EnumSet.allOf(Chore.class);
            default -> throw Problem.badRequest("'salvage' is imported or discard.");
        };
        List<Chore> ended = replica.endSalvageChores(done)
                .orElseThrow(() -> Problem.unavailable("The disk has failed to record that. Try again."));
        return new Accepted(
                ended.isEmpty() ? List.of() : List.of("the salvaged writes that have not been imported"),
                replica.awaitLossAccepted(SAVING),
                replica.unheardMembers(),
                replica.state());
    }

    private Accepted giveUp(boolean isForced, Set<String> without) throws IOException {
        return switch (replica.acceptLoss(isForced, without)) {
            case LossOutcome.Begun(var givenUp) ->
                new Accepted(givenUp, replica.awaitLossAccepted(SAVING), replica.unheardMembers(), replica.state());
            case LossOutcome.UnknownMember(var name) ->
                throw Problem.badRequest("Nothing was given up, because this replica knows no member called "
                        + Problem.quote(name) + ". Give the names that its status does.");
            case LossOutcome.SalvageUnprinted() ->
                throw new Problem(
                        409,
                        "Intact writes wait in salvage/. Stop the replica, keep what 'tideline salvage' prints, and try"
                                + " again; or else force it.");
        };
    }

    private static boolean isForced(Call call) {
        return switch (call.parameter("force")) {
            case null -> false;
            case "false" -> false;
            case "true" -> true;
            default -> throw Problem.badRequest("'force' is true or false.");
        };
    }
}
