/** A fleet's certificate authority, and the checking and revoking of its certificates. */
package tideline.server.certs;
