/** The Java client. It speaks only HTTP, and depends on no other module. Start at {@link tideline.client.Tideline}. */
package tideline.client;
