//! A value for each unanswered request of one kind.

use parking_lot::Mutex;

pub struct PendingRequests<T>(Mutex<Vec<T>>);

impl<T> Default for PendingRequests<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone + PartialEq> PendingRequests<T> {
    /// Drop the result at the reply.
    pub fn add_request(&self, value: T) -> impl Drop {
        self.0.lock().push(value.clone());
        scopeguard::guard(value, |value| {
            let mut values = self.0.lock();
            let index = values.iter().position(|other| *other == value);
            values.swap_remove(index.expect("each guard has added a value"));
        })
    }

    pub fn list_values(&self) -> Vec<T> {
        self.0.lock().clone()
    }
}
