package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.store.api.Draft;
import tideline.store.api.StoreFailedException;
import tideline.store.api.TooHeavyException;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * The requests whose records take so long to read that no commit may wait for it. They are {@linkplain Draft drafted} on
 * a lane of their own, a group at a time. Meanwhile only the requests that write to the same records are held back, since
 * a clock's write must have seen its earlier ones. On the loop.
 */
final class HeavyRequests {
    /** How a group's drafting ended. Its records stay locked until {@link #release}. */
    sealed interface Result {
        List<ClientRequest> group();
    }

    record Drafted(List<ClientRequest> group, Preconditions preconditions, Draft draft, long clock) implements Result {}

    record Failed(List<ClientRequest> group, RuntimeException cause) implements Result {}

    private final Environment env;
    private final OutsideWrites outside;

    private final Deque<List<ClientRequest>> waiting = new ArrayDeque<>();
    private final List<ClientRequest> held = new ArrayList<>();

    /** The records of the group that is under way. Empty if none is. */
    private Set<Key> locked = Set.of();

    private @Nullable Result result;
    private boolean owesATurn;

    HeavyRequests(Environment env, OutsideWrites outside) {
        this.outside = outside;
        this.env = env;
    }

    /**
     * Takes the heaviest of a group, and returns the rest. Those of like weight go together, so that many small writes to
     * one huge record still share a reading.
     */
    List<ClientRequest> takeHeaviest(List<ClientRequest> group, TooHeavyException found) {
        List<Long> weights = group.stream()
                .map(request -> keysOf(List.of(request)).stream()
                        .mapToLong(found::weightOf)
                        .sum())
                .toList();
        long most = weights.stream().max(Long::compare).orElseThrow();
        List<ClientRequest> heavy = new ArrayList<>();
        List<ClientRequest> rest = new ArrayList<>();
        for (int i = 0; i < group.size(); i++) {
            (weights.get(i) >= most / 2 ? heavy : rest).add(group.get(i));
        }
        waiting.add(heavy);
        return rest;
    }

    void retry(List<ClientRequest> group) {
        waiting.addFirst(group);
    }

    /** Keeps a request until {@link #release}, if it must wait. */
    boolean holdsBack(ClientRequest request) {
        return !locked.isEmpty()
                && request.edits().stream().anyMatch(edit -> locked.contains(edit.key()))
                && held.add(request);
    }

    /** Only between commits, so that the draft sees every local write that there is. */
    void startNext(boolean areOthersWaiting) {
        // Those that were held back get a turn first, or a stream of heavy requests could starve them.
        boolean yields = owesATurn && areOthersWaiting;
        owesATurn = false;
        if (locked.isEmpty() && !yields && waiting.poll() instanceof List<ClientRequest> group) {
            locked = keysOf(group);
            long clock = env.runningClock().id();

            env.loop().offload(Lane.DRAFT, () -> draft(group, clock), made -> {
                result = made;
                env.changed();
            });
        }
    }

    @Nullable
    Result takeResult() {
        Result taken = result;
        result = null;
        return taken;
    }

    /** Returns the requests that were held back, in order. */
    List<ClientRequest> release() {
        List<ClientRequest> freed = List.copyOf(held);
        held.clear();
        locked = Set.of();
        owesATurn = true;
        return freed;
    }

    private Result draft(List<ClientRequest> group, long clock) {
        var preconditions =
                new Preconditions(group.stream().map(ClientRequest::edits).toList());
        try {
            Draft draft = env.store().draft(view -> outside.inform(preconditions.admit(view)), env.name(), clock);
            return new Drafted(group, preconditions, draft, clock);
        } catch (StoreFailedException notTheRequests) {
            throw notTheRequests;
        } catch (RuntimeException e) {
            return new Failed(group, e);
        }
    }

    private static Set<Key> keysOf(List<ClientRequest> group) {
        return group.stream()
                .flatMap(request -> request.edits().stream())
                .map(Edit::key)
                .collect(Collectors.toSet());
    }
}
