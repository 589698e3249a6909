package tideline.sync.health;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.MessageRoutes;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.model.Role;
import tideline.sync.wire.HealthMessage;
import tideline.sync.wire.HealthMessage.HealthChanges;
import tideline.sync.wire.HealthMessage.OwnHealth;

/** On one link: a train tells its depot of its own health, and a depot tells a peer depot of everybody's. */
public final class HealthExchange implements LinkFeature {
    private static final long BATCH_MILLIS = 2_000;

    /** An older entry with a later time may come from the far side of a partition. The next reminder corrects it. */
    private static final long REMINDER_MILLIS = 60_000;

    private final Environment env;
    private final HealthTable table;
    private final Link link;

    /** The tree brings a far peer every change, which would otherwise cross each of the mesh's links. */
    private final BooleanSupplier isFar;

    private @Nullable ReplicaHealth told;
    private long changesTold;
    private long nextMillis = Long.MIN_VALUE;

    public HealthExchange(Environment env, HealthTable table, Link link, BooleanSupplier isFar) {
        this.env = env;
        this.table = table;
        this.link = link;
        this.isFar = isFar;
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(HealthMessage.class, this::on);
    }

    private void on(HealthMessage news) {
        MalformedException.unless(env.isDepot(), "only depots are told of health");
        switch (news) {
            case OwnHealth(var health) -> table.noteFirstHand(link.name(), health);
            case HealthChanges(var entries) -> {
                MalformedException.unless(link.role() == Role.DEPOT, "only depots tell of others' health");
                entries.forEach(table::noteRelayed);
            }
        }
    }

    @Override
    public void pump() {
        if (link.role() != Role.DEPOT) {
            return;
        }
        if (env.isDepot()) {
            tellChanges();
        } else if (table.own() instanceof ReplicaHealth own && (!own.equals(told) || env.nowMillis() >= nextMillis)) {
            told = own;
            nextMillis = env.nowMillis() + REMINDER_MILLIS;
            link.send(new OwnHealth(own));
        }
    }

    private void tellChanges() {
        if (changesTold != table.changes()
                && env.nowMillis() >= nextMillis
                && link.isWritable()
                && !isFar.getAsBoolean()) {
            var changes = new HealthChanges(table.changedAfter(changesTold));
            changesTold = table.changes();
            nextMillis = env.nowMillis() + BATCH_MILLIS;
            link.send(changes);
        }
    }
}
