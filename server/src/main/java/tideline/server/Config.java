package tideline.server;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.files.host.FileSettings;
import tideline.record.range.Scope;
import tideline.server.net.Address;
import tideline.sync.model.ReplicaSettings;

/**
 * All that a replica's process is told at its start.
 *
 * @param listen where peers may dial it, or null if it only dials
 * @param vmclock the device by which a hypervisor tells of a revert, or null if there is none
 * @param scope the records that it is to hold
 */
public record Config(
        ReplicaSettings replica,
        Path data,
        Address http,
        @Nullable Address listen,
        Duration logRetention,
        long logMaxBytes,
        Security security,
        @Nullable Path vmclock,
        Scope scope,
        FileSettings files) {

    public Config(
            ReplicaSettings replica,
            Path data,
            Address http,
            @Nullable Address listen,
            Duration logRetention,
            long logMaxBytes,
            Security security) {
        this(replica, data, http, listen, logRetention, logMaxBytes, security, null, Scope.ALL, FileSettings.DEFAULT);
    }

    public Config withVmclock(@Nullable Path device) {
        return new Config(replica, data, http, listen, logRetention, logMaxBytes, security, device, scope, files);
    }

    public Config withScope(Scope other) {
        return new Config(replica, data, http, listen, logRetention, logMaxBytes, security, vmclock, other, files);
    }

    public Config withFiles(FileSettings other) {
        return new Config(replica, data, http, listen, logRetention, logMaxBytes, security, vmclock, scope, other);
    }

    Config withListen(@Nullable Address other) {
        return new Config(replica, data, http, other, logRetention, logMaxBytes, security, vmclock, scope, files);
    }

    public record CertificateFiles(Path chain, Path key) {}

    /**
     * @param tls the replica's certificate folder, for mutual TLS on links
     * @param httpTls whether clients too are served with that certificate
     * @param tokens the file of clients' bearer tokens
     * @param insecure lifts the rule that what is unprotected stays on loopback
     * @param allowedHosts further DNS names by which clients may call a replica that has no tokens
     * @param allowedOrigins the web sites whose pages may call it
     * @param isolated whether it neither dials nor accepts links
     * @param httpCertificate what clients are served with in place of the fleet's certificate
     */
    public record Security(
            @Nullable Path tls,
            boolean httpTls,
            @Nullable Path tokens,
            boolean insecure,
            List<String> allowedHosts,
            List<String> allowedOrigins,
            boolean isolated,
            @Nullable CertificateFiles httpCertificate) {
        public static final Security LOOPBACK_ONLY = new Security(null, false, null, false);

        public Security(@Nullable Path tls, boolean httpTls, @Nullable Path tokens, boolean insecure) {
            this(tls, httpTls, tokens, insecure, List.of(), List.of(), false, null);
        }

        boolean confinesLinks() {
            return tls == null && !insecure;
        }
    }
}
