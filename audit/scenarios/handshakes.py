"""Another TLS library at each end of a link. A replica that accepts a peer greets it, so any byte at all is a yes."""
import contextlib
import shutil
import socket
import ssl
import subprocess
import time

from harness.fleet import command
from harness.trial import scenario


def openssl(*arguments):
    subprocess.run(["openssl", *map(str, arguments)], check=True, capture_output=True)


def forge(folder, signer_certificate, signer_key, days):
    """A new key, and a certificate for it. A negative number of days makes one that has run out."""
    folder.mkdir()
    openssl("req", "-new", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", f"/CN={folder.name}",
            "-keyout", folder / "key.pem", "-out", folder / "request.pem")
    openssl("x509", "-req", "-in", folder / "request.pem", "-CA", signer_certificate, "-CAkey", signer_key, "-days", days,
            "-set_serial", time.time_ns(), "-out", folder / "cert.pem")
    with open(folder / "cert.pem", "a") as chain:
        chain.write(signer_certificate.read_text())
    return folder


def context_of(side, folder, newest=ssl.TLSVersion.TLSv1_3):
    context = ssl.SSLContext(side)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, newest
    if folder:
        context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
    return context


def dial(depot, context, session=None):
    """Whether the depot spoke, and the session, in case it can be resumed."""
    with contextlib.suppress(OSError), socket.create_connection(depot.listen, 5) as plain:
        with context.wrap_socket(plain, session=session) as link:
            return bool(link.recv(1)), link.session
    return False, None


def be_dialled(listener, context):
    plain, _ = listener.accept()
    plain.settimeout(5)
    with contextlib.suppress(OSError), plain, context.wrap_socket(plain, server_side=True) as link:
        return bool(link.recv(1))
    return False


@scenario(seconds=40)
def handshakes(trial):
    fleet = trial.fleet
    certs, foreign = fleet.folder / "certs", fleet.folder / "foreign"
    for authority in certs, foreign:
        command("certs", "init", "--dir", authority)
        command("certs", "issue", "--dir", authority, "depot", "train", "member", "stolen")
    ours = certs / "ca.pem", certs / "ca.key"
    depot = fleet.depot("depot", "--tls", certs / "depot").start()
    thief = context_of(ssl.PROTOCOL_TLS_CLIENT, certs / "stolen")
    greeted, session = dial(depot, thief)
    trial.check("checker", greeted, "a good certificate was not greeted")
    command("certs", "revoke", "--dir", certs, "stolen")
    for name in "depot", "train":
        shutil.copy(certs / "revoked.pem", certs / name)
    time.sleep(3)
    trial.check("strangers", not dial(depot, thief, session)[0], "a revoked peer resumed its session")

    new, old = ssl.TLSVersion.TLSv1_3, ssl.TLSVersion.TLSv1_2
    cases = [("a good certificate", certs / "member", new, True),
             ("one made by another tool", forge(fleet.folder / "fresh", *ours, 1), new, True),
             ("an expired one", forge(fleet.folder / "expired", *ours, -1), new, False),
             ("a revoked one", certs / "stolen", new, False),
             ("another authority's", foreign / "member", new, False),
             ("another authority's, with its chain", forge(fleet.folder / "chained", foreign / "ca.pem", foreign / "ca.key", 1), new, False),
             ("one signed by a member", forge(fleet.folder / "minted", certs / "member/cert.pem", certs / "member/key.pem", 1), new, False),
             ("TLS 1.2", certs / "member", old, False)]
    trial.check("strangers", not dial(depot, context_of(ssl.PROTOCOL_TLS_CLIENT, None))[0], "a dialler without a certificate was greeted")
    with socket.create_server((fleet.host, 0)) as listener:
        listener.settimeout(30)
        fleet.train("train", "--tls", certs / "train", "--peer", "%s:%d" % listener.getsockname()).start()
        for what, folder, newest, welcome in cases:
            trial.equal("strangers", dial(depot, context_of(ssl.PROTOCOL_TLS_CLIENT, folder, newest))[0], welcome, f"dialling with {what}")
            trial.equal("strangers", be_dialled(listener, context_of(ssl.PROTOCOL_TLS_SERVER, folder, newest)), welcome, f"dialled, with {what}")
