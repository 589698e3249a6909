package tideline.sync.parcel;

import tideline.sync.custody.Confirmations;
import tideline.sync.custody.OutboxRoom;
import tideline.sync.custody.OutboxWriter;
import tideline.sync.custody.OwnWritesReturn;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.custody.UnverifiedClaims;
import tideline.sync.host.Environment;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.LinkFeatureFactory;
import tideline.sync.link.MessageRoutes;
import tideline.sync.link.Session;
import tideline.sync.stream.UnloggedBytes;
import tideline.sync.wire.ParcelMessage;

/** One link's parcels, in both directions. They go beside the streams, and bring the unsettled writes that no stream can. */
public final class ParcelExchange implements LinkFeature {
    private final Session session;
    private final ParcelSender sender;
    private final ParcelReceiver receiver;
    private final StrandedNews stranded;

    private ParcelExchange(Session session, ParcelSender sender, ParcelReceiver receiver, StrandedNews stranded) {
        this.stranded = stranded;
        this.session = session;
        this.sender = sender;
        this.receiver = receiver;
        session.outbound().beforeOfferingSnapshot(sender::offerNow);
        session.inbound().putOffSnapshotsWhile(receiver::mayCloseGap);
    }

    public static LinkFeatureFactory factory(
            Environment env,
            Confirmations confirmations,
            UnsettledWrites unsettledWrites,
            ParkedParcels parked,
            OutboxRoom room,
            UnverifiedClaims claims,
            Admission admission,
            UnloggedBytes unlogged,
            OutboxWriter writer) {
        var parking = new Parking(env, parked, room);
        var given = new GivenByDepots(env);
        var ownWrites = new OwnWritesReturn(env, writer, unsettledWrites, confirmations);
        return session -> {
            var route = new ParcelRoute(env, session, confirmations, unsettledWrites, parked, admission, given);
            return new ParcelExchange(
                    session,
                    new ParcelSender(env, session, confirmations, unsettledWrites, parked, claims, route),
                    new ParcelReceiver(env, session, unsettledWrites, parked, parking, route, unlogged),
                    new StrandedNews(env, session, ownWrites));
        };
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(ParcelMessage.class, this::on);
    }

    private void on(ParcelMessage news) {
        switch (news) {
            case ParcelMessage.Unsettled unsettled -> session.inbound().on(unsettled);
            case ParcelMessage.Offer offer -> receiver.on(offer);
            case ParcelMessage.ParcelAck ack -> sender.on(ack);
            case ParcelMessage.Stranded verdict -> stranded.on(verdict);
        }
    }

    @Override
    public void pump() {
        stranded.pump();
        sender.pump();
    }

    @Override
    public void close() {
        sender.close();
        receiver.close();
        stranded.close();
    }
}
