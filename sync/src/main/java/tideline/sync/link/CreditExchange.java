package tideline.sync.link;

import tideline.sync.host.Environment;
import tideline.sync.stream.UnloggedBytes;
import tideline.sync.wire.CreditMessage.ClientWaits;
import tideline.sync.wire.CreditMessage.Credit;

/** Tells a train its share of a depot's memory for uploads, so that hundreds can upload at once and none is dropped. */
public final class CreditExchange implements LinkFeature {
    private final Session session;
    private final UnloggedBytes unlogged;
    private final boolean givesCredit;
    private long givenBytes;

    public CreditExchange(Environment env, Session session, UnloggedBytes unlogged) {
        this.session = session;
        this.unlogged = unlogged;
        givesCredit = session.kind().servesTrain();
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(Credit.class, credit -> session.outbound().limitUnconfirmedBytes(credit.bytes()));
        routes.add(ClientWaits.class, _ -> session.inbound().hurry());
    }

    @Override
    public void pump() {
        long bytes = givesCredit ? unlogged.creditBytesOf(session.link()) : 0;
        if (bytes != givenBytes) {
            givenBytes = bytes;
            session.link().send(new Credit(bytes));
        }
    }
}
