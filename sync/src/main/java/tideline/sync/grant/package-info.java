/** What the holder of a grant needs beyond a scope: its users, and a way past writes that its grant no longer allows. */
package tideline.sync.grant;
