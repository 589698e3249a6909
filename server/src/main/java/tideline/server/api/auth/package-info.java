/** Who may call what: tokens, tickets, and the rules for browsers. */
package tideline.server.api.auth;
