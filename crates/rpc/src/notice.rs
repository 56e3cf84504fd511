//! Lets a handler tell its caller that the call is blocked, without ending it.
//!
//! A notice is advisory. It is dropped if the connection's queue is full.

use tokio::sync::mpsc;

use crate::frame::{Frame, FrameKind, Header};
use crate::server::QueuedResponse;

pub struct NoticeSender {
    responses: mpsc::Sender<QueuedResponse>,
    request: Header,
}

impl NoticeSender {
    pub(crate) fn new(responses: &mpsc::Sender<QueuedResponse>, request: Header) -> Self {
        let responses = responses.clone();
        Self { responses, request }
    }

    pub fn send_notice(&self) {
        if let Ok(mut frame) =
            Frame::encode(self.request.method, FrameKind::Notice, &(), Vec::new())
        {
            frame.header.call_id = self.request.call_id;
            let _ = self.responses.try_send((frame, None));
        }
    }
}
