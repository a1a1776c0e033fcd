package hypercube.store;

import hypercube.store.disk.Disk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.Callable;

/** Puts a test between a store and its real disk, to fail or delay a call, or to do something else just then. */
interface Interrupted {
    /** @param call the operation and its arguments, such as {@code sync[versions]} */
    Object around(String call, Callable<Object> proceed) throws Exception;

    static Disk disk(Disk real, Interrupted test) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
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
