package hypercube.store;

import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.Callable;

/** Puts a test between a store and its real disk, to fail or delay a call, or to do something else just then. */
interface Interrupted {
    /** @param call the operation and its arguments, such as {@code sync[versions]} */
    Object around(String call, Callable<Object> proceed) throws Exception;

    static StoreDisk disk(StoreDisk real, Interrupted test) {
        return (StoreDisk) Proxy.newProxyInstance(
                StoreDisk.class.getClassLoader(), new Class<?>[] {StoreDisk.class}, (proxy, method, arguments) -> {
                    Callable<Object> proceed = () -> {
                        try {
                            return method.invoke(real, arguments);
                        } catch (InvocationTargetException thrown) {
                            throw (Exception) thrown.getCause();
                        }
                    };
                    boolean touchesDisk = List.of(method.getExceptionTypes()).contains(IOException.class);
                    return touchesDisk ? test.around(method.getName() + List.of(arguments), proceed) : proceed.call();
                });
    }
}
