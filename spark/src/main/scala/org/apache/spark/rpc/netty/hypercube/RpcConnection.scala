package org.apache.spark.rpc.netty.hypercube

import org.apache.spark.network.client.TransportClient
import org.apache.spark.rpc.RpcEndpointRef
import org.apache.spark.rpc.netty.NettyRpcEndpointRef

private[spark] object RpcConnection {

  /** The connection on which a reference came, and on which messages to it go. One read from ZooKeeper has none. */
  def of(endpoint: RpcEndpointRef): Option[TransportClient] = Option(endpoint.asInstanceOf[NettyRpcEndpointRef].client)
}
