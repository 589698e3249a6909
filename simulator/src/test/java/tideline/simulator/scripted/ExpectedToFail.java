package tideline.simulator.scripted;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Marks a repeated test of a bug that is still open. The test runs, and passes only if it fails in the stated way. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedToFail.Check.class)
public @interface ExpectedToFail {
    /** Its id in journal/bugs. */
    String bug();

    /** A part of the failure's message. */
    String saying();

    final class Check implements InvocationInterceptor {
        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            ExpectedToFail expected = method.getExecutable().getAnnotation(ExpectedToFail.class);
            Throwable failure = assertThrows(Throwable.class, test::proceed, expected.bug() + " no longer shows");
            if (!String.valueOf(failure.getMessage()).contains(expected.saying())) {
                throw failure;
            }
        }
    }
}
