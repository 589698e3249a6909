/** The calls on users and their tokens. */
package tideline.server.api.users;
