package tideline.sync.parcel;

import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.LinkFeatureFactory;
import tideline.sync.link.Session;
import tideline.sync.stream.UnloggedBytes;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;

/** One link's parcels, in both directions. They go beside the streams, and bring the unsettled writes that no stream can. */
public final class ParcelExchange implements LinkFeature {
    private final Session session;
    private final ParcelSender sender;
    private final ParcelReceiver receiver;

    private ParcelExchange(Session session, ParcelSender sender, ParcelReceiver receiver) {
        this.session = session;
        this.sender = sender;
        this.receiver = receiver;
        session.outbound().beforeOfferingSnapshot(sender::offerNow);
        session.inbound().putOffSnapshotsWhile(receiver::mayCloseGap);
    }

    public static LinkFeatureFactory factory(
            Environment env, Confirmations confirmations, Admission admission, UnloggedBytes unlogged) {
        var parking = new Parking(env, confirmations.parked(), confirmations.room());
        var given = new GivenByDepots(env);
        return session -> {
            var route = new ParcelRoute(env, session, confirmations, admission, given);
            return new ParcelExchange(
                    session,
                    new ParcelSender(env, session, confirmations, route),
                    new ParcelReceiver(env, session, confirmations, parking, route, unlogged));
        };
    }

    @Override
    public boolean on(Message.Tagged message) {
        if (!(message instanceof ParcelMessage news)) {
            return false;
        }
        switch (news) {
            case ParcelMessage.Unsettled unsettled -> session.inbound().on(unsettled);
            case ParcelMessage.Offer offer -> receiver.on(offer);
            case ParcelMessage.ParcelAck ack -> sender.on(ack);
        }
        return true;
    }

    @Override
    public void pump() {
        sender.pump();
    }

    @Override
    public void close() {
        sender.close();
        receiver.close();
    }
}
